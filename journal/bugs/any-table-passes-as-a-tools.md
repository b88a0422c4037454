# Any table passed if it was swapped in under a tool's names

**Found by** a review of the manual.

**How it showed.** A table of any shape that was created as `_orders_new`, and swapped in with one `RENAME`, was sent as `orders`.

**Cause.** Only the names were looked at.

**Fix.** The stream stops unless the two tables share a column, as the tools' always do. [No rule can know](../rules-apply-forwards.md#what-no-rule-can-know) what SQL has put in one that does, so that is still sent unless `--swaps=stop` is set.

**Test.** `view.TestWhatAStreamDoesWithNoFurtherCommand`.
