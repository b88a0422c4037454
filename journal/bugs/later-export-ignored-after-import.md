# Once an export had been imported, a later one changed nothing

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The second import succeeded, and the keys that had been added between the two exports were never followed again.

**Cause.** An export replaces a state with a lower epoch, and the first import had given the old state a new one.

**Fix.** An import records its export's epoch, and later exports are compared with that.

The same test then found that a seek hid a later export too, and the manual's replica seeks by itself after a restore. A seek now keeps the span of epochs that the catalog has not seen, and an export from within it still replaces the subscription. Only a change of keys or parts ends that. At first a rescan did too, even one that an import had brought about for an [heir](clear-voids-heirs-rows.md).
It also found that a subscription which a restore had failed was replaced by any export, even one of that failed state, whose history is gone. That refused the whole import. Such an export now replaces nothing.

**Test.** `catalog.TestALaterExportReplacesAnEarlierOneThatWasImported`, `TestASeekAfterARestoreDoesNotHideALaterExport` and `TestARescanAfterARestoreDoesNotHideALaterExport`.
