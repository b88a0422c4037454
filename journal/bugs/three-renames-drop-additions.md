# A swap of three statements dropped a reader's columns and indexes

**Found by** an independent model-run test of the replicas.

**How it showed.** After `a TO spare`, `b TO a` and `spare TO b`, the table `b` had lost what readers had added.

**Cause.** The taker's table was dropped once its rows were poured.

**Fix.** A taker that has additions gets the other table's rows in exchange, and so is there when its name is taken again.

**Cost.** A third copy, if both tables have additions.

**Test.** `test/replicas.TestRules`, "both tables keep theirs through a swap of three statements".
