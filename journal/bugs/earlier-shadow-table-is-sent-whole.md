# A shadow table that is older than the rules is sent whole

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it shows.** A subscription to `shop.*` that narrows `shop.users` is created during an online schema change of that table. The shadow table comes with every column and row.

**Cause.** A table inherits rules only when the stream sees it created. One that was there already may have been altered, and looks like any other.

**Open.** No fix has been tried. Left to try: have a subscription that narrows one table under a wildcard say what holds for the others.

**Test.** `TestNoRenameOrEarlierShadowTableLetsWithheldDataOut`, expected to fail.
