# A stored difference of unsigned numbers stopped the sink

**Found by** an independent model-run test that followed public reports on like tools.

**How it showed.** MariaDB refused the table with error 1901, and no remedy at the replica helped.

**Cause.** The sink took all arithmetic on integers and decimals for the same on every server. This depends on the SQL mode.

**Fix.** The column becomes an ordinary one with the source's values. So does one whose type is no exact number, or that multiplies decimals past 65 digits or 30 places.

**Cost.** Such a table is altered once.

**Test.** `test/replicas.TestRules`, "a difference of unsigned numbers is the source's".
