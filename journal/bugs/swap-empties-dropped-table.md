# A swap emptied the dropped table that an archive had kept

**Found by** an independent model-run test of the replicas.

**How it showed.** A table with a reader's index was renamed and dropped, and another took its name. Its rows were then in no table.

**Cause.** A kept table and a swap's husk were both "abandoned". The swap brought the kept one home, and emptied it.

**Fix.** They are different states, and kept rows are set aside before anything is poured. See [the rule](../archives-keep-everything.md).

**Test.** `test/replicas.TestRules`, "a dropped table's rows outlast the swap that takes its additions".
