# A copy that lacked a refused row looked whole

**Found by** an independent model-run test of the known bugs.

**How it showed.** A webhook kept a key's old value after a dead letter. Once the puller had restarted, nothing in the status said so.

**Cause.** Skips were told only in notices, which need `watermarks=true`, and the last error goes with its process.

**Fix.** The driver stores the key in the catalog before the writer goes on, and removes it once a later change is durable, or its rows are cleared. Redis, OpenSearch and replicas report their own lists. The subscription is `incomplete` meanwhile.
The catalog lists 100 keys, and then whole tables, which only a rescan removes. Each new key costs a write to etcd, and a sink that may leave rows out keeps 512 KiB of recent keys' hashes.

**Test.** `sink.TestTheCatalogListsExactlyTheKeysWhoseLastChangeWasRefused`, and the chapter `refusals` of `tables.TestEverySinkConforms`.
