# An added table missed changes that followed the command

**Found by** an independent model-run test of tables as a stream.

**How it showed.** One puller's link to etcd stalled for 4 s. `--add-table` succeeded at the other, on a subscription with no snapshot, and the inserts of the next seconds never came.

**Cause.** Only a change that added raw keys waited for every puller to hear of it.

**Fix.** So does every change of rules that adds with no scan, removes tables, or sets columns or conditions. A hidden column therefore leaves no puller after the command returns.

**Cost.** Those commands fail while a puller is silent, for up to a minute, and must be repeated. The change is stored all the same.

**Test.** `admin.TestAChangeOfRulesThatNoScanMakesUpForWaitsForEveryPuller`.
