# One sink's clear voided the keys that it had handed to another

**Found by** an independent model-run test of the operator's tools.

**How it showed.** In two ways. After a restore, an import repeated a webhook's clear of keys that another subscription had since taken over at that receiver. And an export from before a handover in a topic was imported, and the keys were removed again. A test of the clients found a third: a webhook was down during a handover, and the giver was changed again. The heir's rows were gone, and its later changes lost to the clear.

**Cause.** Epochs order all that reaches a place, and the clear's was above the heir's. Only a handover in the usual order gave the heir the later one.

**Fix.** Any sink at the same place that follows cleared keys under an older epoch scans them again. Leaving those keys out of the clear would be wrong for a receiver that keeps a copy for each subscription.

The first fix looked for heirs after a change, a seek and an import. An independent model-run test of that fix found the other ways to a later epoch: a create, a move, a restore, and an heir's own rescan. It also found an heir whose place was not known yet.
So the rule now follows from the records alone, and the upkeep applies it every second. Requests and starting sinks apply it at once. A head stores which clears were still owed when its epoch began, since they may be acknowledged before anybody looks.
Two sinks that owe clears of each other's keys would outbid one another while their receiver is down, so a second rescan waits for the heir's own clear. Its [watermarks wait too](swap-watermark-covers-void-keys.md).

The same test found that the rescan sent rows to a subscription with `--snapshot=no`. Giving such an heir only the epoch [lost its earlier changes](clear-takes-heirs-changes.md).

**Test.** `catalog.TestKeysThatOneSinkClearsAreSentAgainByAnotherAtItsPlace`, and those of `heirs_upkeep_test.go`.
