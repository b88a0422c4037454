# A table that `--table '!…'` leaves out is sent once it has another name

**Found by** a model's review of [rules that follow renames](../lineage.md), while they were written.

**How it shows.** With `--table 'shop.*' --table '!shop.cards'`, a rename of `cards` brings all its rows. So does its shadow table in an online schema change.

**Cause.** `--columns` and `--where` follow a table by its id, and `--table` goes by present names.

**Open.** No fix has been tried. A rename into the rules is also how a new table is swapped in, as past `!shop._*`, and the manual promises its rows. Left to try: follow only exclusions that name a table exactly, or stop at such a rename.

**Test.** `TestNoRenameOrEarlierShadowTableLetsWithheldDataOut`, expected to fail.
