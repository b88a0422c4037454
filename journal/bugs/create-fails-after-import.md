# After an import, the original `create` failed if the scan rate had been updated

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A program that repeats its `create` at every start got `ALREADY_EXISTS` after a restore.

**Cause.** The export had only the present rate.

**Fix.** It has both.

**Test.** `catalog.TestAnImportKeepsPassedKeysAndTheRateThatItWasCreatedWith`.
