# A seek back narrowed a table that had come whole

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md). Those fixes had caused it, and it was never released.

**How it showed.** `archive` was older than the subscription, and like `orders`. After a seek to before its creation it was under `orders`' condition, so new rows were missing and old ones stayed.

**Cause.** The replay saw the table created, and took it for a copy.

**Fix.** A table from before the rules is taken for a copy only if it was gone by then, as an abandoned shadow table is. Only a seek has the whole trail, so a stream guesses nothing there. It costs nothing.

**Test.** `TestAReplayNarrowsNoTableThatWasThereWhenTheRulesWereSet`.
