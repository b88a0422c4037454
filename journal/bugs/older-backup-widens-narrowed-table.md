# A backup from before the upgrade let a look-alike out

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** A look-alike was made after the upgrade. After an import of the export from before, its withheld column came, and its other rows did not.

**Cause.** The export had no lineage, so another began at the present.

**Fix.** It [begins at the upgrade](late-consumer-gets-shadow-table-whole.md) again, so the table stays [held back](../held-tables.md).

**Test.** `tables.TestALineageBeginsAtTheUpgradeHoweverLateItIsMissed`.
