# An excluded table is sent if it takes the name of a look-alike that was sent

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it shows.** A leftover `_cards_del` is there when `!shop.cards` is set. It is dropped, and the next online schema change gives `cards` that name. Its rows are sent.

**Cause.** The leftover is a twin, and a twin's name ends any hold.

**Fix.** A name that has become free no longer releases a table that was itself excluded. That takes a rule which spells the name, or one statement that swaps it in for a sent table.

**Cost.** If the manual's `orders_tmp` replaces `orders` in two statements, it is held back until a rule names `orders`. [Nothing tells the two apart](../held-tables.md#what-no-rule-can-tell), so that fails closed.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`reused`) and `view.TestWhichTablesAreHeldBack` (`freed name`, `vacated name`, `next leftover`).
