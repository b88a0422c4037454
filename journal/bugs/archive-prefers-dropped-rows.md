# The readers preferred a dropped table's rows to the present ones

**Found by** an independent model-run test of what the manual admits.

**How it showed.** A table took a dropped one's name. One of its rows was missing, and one had the old value.

**Cause.** The later commit won among all the tables that had had a name. A rename brings no rows, so the present ones may be older.

**Fix.** The table that had the name last wins.

**Test.** `TestReadersLoseNoRowOrValueOfAnArchive`.
