# Once an export had been imported, a later one changed nothing

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The second import succeeded, and the keys that had been added between the two exports were never followed again.

**Cause.** An export replaces a state with a lower epoch, and the first import had given the old state a new one.

**Fix.** An import records its export's epoch, and later exports are compared with that, until a seek or a change.

**Test.** `catalog.TestALaterExportReplacesAnEarlierOneThatWasImported`.
