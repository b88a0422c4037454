# `--remove-table` overrode a later `--add-table`

**Found by** an independent model-run test of tables as a stream.

**How it showed.** `--remove-table 'shop.*' --add-table shop.orders` followed nothing.

**Cause.** The command put every removal last.

**Fix.** Rules stay in the order typed.

**Cost.** None.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`misspelt`).
