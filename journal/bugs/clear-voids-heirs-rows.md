# One sink's clear voided the keys that it had handed to another

**Found by** an independent model-run test of the operator's tools.

**How it showed.** In two ways. After a restore, an import repeated a webhook's clear of keys that another subscription had since taken over at that receiver. And an export from before a handover in a topic was imported, and the keys were removed again. A test of the clients found a third: a webhook was down during a handover, and the giver was changed again. The heir's rows were gone, and its later changes lost to the clear.

**Cause.** Epochs order all that reaches a place, and the clear's was above the heir's. Only a handover in the usual order gave the heir the later one.

**Fix.** After a change, a seek or an import, any sink at the same place that follows cleared keys under an older epoch scans them again. Leaving those keys out of the clear would be wrong for a receiver that keeps a copy for each subscription.
If two sinks have each yet to clear the other's keys, only one can have the later epoch. Rescan the other's keys once both have caught up.

**Test.** `catalog.TestKeysThatOneSinkClearsAreSentAgainByAnotherAtItsPlace`.
