# The readers left out a table that one part had altered

**Found by** an independent model-run test of what the manual admits.

**How it showed.** The view `tables` lacked it, with no error, as if it had been dropped.

**Cause.** Definitions on which the parts differed were dropped.

**Fix.** The table is listed, and reading it fails.

**Test.** `TestATableThatThePartsDefineDifferentlyIsListedAndNotRead`.
