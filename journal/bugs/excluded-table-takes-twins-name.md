# An excluded table is sent if it takes the name of a look-alike that was sent

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it shows.** A leftover `_cards_del` is there when `!shop.cards` is set. It is dropped, and the next online schema change gives `cards` that name. Its rows are sent.

**Cause.** The leftover is a twin, and a twin's name ends any hold.

**Open.** The same rule lets the excluded `orders_tmp` of the manual be swapped in for `orders`, and the two leave the same traces. Refusing [unnamed twins](earlier-shadow-table-is-sent-whole.md) would close both.

**Test.** `TestNoRenameLetsAnExcludedTableOut`, expected to fail.
