# An adopted archive's values moved to another column

**Found by** an independent model-run test of the replicas.

**How it showed.** gh-ost dropped `tax` between two subscriptions. The second dropped `total`, and renamed `tax` to that.

**Cause.** Adoption gave the old definition the new table's id, so columns were matched by another table's ids.

**Fix.** The definition records that its ids are another table's.

**Test.** `test/replicas.TestRules`, "an adopted table's columns are not those with their ids in another".
