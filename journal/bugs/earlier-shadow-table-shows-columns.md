# A shadow table that was older than `--columns` showed every column

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it showed.** A subscription to `shop.*` with `--columns 'shop.users: id'` was created during an online schema change of that table. The shadow table came whole.

**Cause.** Only a table that the stream saw created was taken for a copy.

**Fix.** `create` and `change` refuse rules that leave a look-alike unnamed, if it would show what they withhold of its original's columns. [Conditions and exclusions came later](earlier-shadow-table-is-sent-whole.md).

**Cost.** A real twin needs a rule of its own. Stored subscriptions keep theirs.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`earlier`), which carries out each remedy.
