# A shadow table that is older than a condition or an exclusion is sent whole

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it shows.** A subscription to `shop.*` gets `--where 'shop.users: …'` or `--table '!shop.users'` during an online schema change of that table. The shadow table comes with every row, until the swap. Under an exclusion, so do later shadow tables of the same name.

**Cause.** A look-alike that is there when the rules are set counts as a table that their author could see.

**Fix.** `create` and `change` refuse rules that leave a twin unnamed, if [its age and its first rows](../held-tables.md#twins) say that it may be such a copy. A twin that takes an excluded name no longer speaks for the next table of its former one.

This page once claimed that no rule could close this and accept the manual's `billing`, or [the removal of one of two equal tables](lost-topic-remedy-never-works.md). That overlooked the ids: in both, the excluded table is the younger, and a shadow table never is older than its original.

**Cost.** An empty twin that is younger than its original needs a rule of its own, as does one with no clustered key. Each pair costs up to 16 reads of one row, if neither has partitions. Stored subscriptions keep the tables that they had.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`copying`, `twins`) and `view.TestWhichTablesAreHeldBack` (`next shadow`).
