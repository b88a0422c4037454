# After a return, a copy kept the keys that had been added in the other cluster

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** Those rows stayed for good, under watermarks, since no `Reassigned` came.

**Cause.** The mend took the catalog's own list of former keys for complete. So did a create after a delete, and an import that replaced the subscription.

**Fix.** Each of them takes any key for a former one, if the copy has been served elsewhere.

**Test.** `catalog.TestAfterAReturnACopyLosesTheKeysThatWereAddedElsewhere`.
