# `verify --repair` spoiled right values of an `ENUM`

**Found by** an independent model-run test with cases from public bug reports.

**How it showed.** Somebody gave a replica's `ENUM` a new first member. The repair turned `paid` into `new`, and `verify` then passed.

**Cause.** In MySQL, `ENUM` and `SET` were compared by their numbers.

**Fix.** They are compared by their text. A mark tells an empty member from none, since those are two keys.

**Cost.** None.

**Test.** `test/tables.TestReplicas`, "verify compares what readers see".
