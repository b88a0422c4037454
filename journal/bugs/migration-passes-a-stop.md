# A migration passed a stop after an import

**Found by** an independent model-run test of upgrades.

**How it showed.** A replica of `ef3b092d` had stopped at an exchange. After an export, the upgrade and an import, it went on under another table's condition, and deleted rows.

**Cause.** That release traced a DDL before it checked it, and the migration took all that was traced for settled.

**Fix.** It settles only up to the acknowledged position, or the time of the rules.

**Cost.** A table that was created after the acknowledged position waits, as later ones do.

**Test.** `view.TestALineageSettlesNoDDLThatItHasOnlyTraced`.
