# A migration passed a stop after an import

**Found by** an independent model-run test of upgrades.

**How it showed.** A replica of `ef3b092d` had stopped at an exchange. After an export, the upgrade and an import, it went on under another table's condition, and deleted rows.

**Cause.** That release traced a DDL before it checked it, and the migration took all that was traced for settled.

**Fix.** It settles only up to the acknowledged position, or the time of the rules.

At first that left out the position of a seek that was not yet acknowledged, so a table that had been sent for long came to wait. `tables.TestUpgradeAfterAStop` showed it. Such a position now counts, as far as the lineage has traced, unless a stream has stopped there.

**Cost.** A table that was created after the acknowledged position waits, as later ones do. A stop that a seek of `ef3b092d` has gone past is not asked again, unless a stream has met it since.

**Test.** `view.TestALineageSettlesNoDDLThatItHasOnlyTraced`.
