# An etcd that came back empty looked healthy

**Found by** an independent model-run test of the operator's tools.

**How it showed.** No position could be stored, yet `etcd_failing` was 0, and the status waited for a consumer.

**Cause.** The probe counted the catalog's first record, and looked only at whether etcd answered.

**Fix.** It looks at the count too. A running puller that finds an older catalog [stops](../witnesses.md).

**Test.** `catalog.TestAnEtcdThatHasLostTheCatalogIsReported`.
