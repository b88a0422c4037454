# An online schema change stops a stream in a rare history

**Found by** [the allow-list's model](../allow-list.md), at history 704,991. It also fails on `7d0d454a`.

**How it shows.** A subscription to `shop.*` has `--columns '!q'`, and `shop.cards` is removed from it. That table's `q` is renamed. At pt-online-schema-change's swap, the stream stops at `_cards_old`, saying that a column would no longer be left out.

**Cause.** The list had recorded the columns of `cards`, and took `_cards_old` for that table's return. The stop protected nothing: such a subscription gets every new table, so it had sent the same values from `_cards_new`.

**Fix.** Where every new table is sent, the leftover of a swap outside the rules goes by its names, like its shadow table. To keep both out, exclude the table with `!`.

**Test.** `view.TestWhatAStreamDoesWithNoFurtherCommand`. The model has [since changed](../rules-apply-forwards.md), so these seeds now play other histories.
