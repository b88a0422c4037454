# After the remedy for an exchange, a table with no partitions stops the stream again

**Found by** an independent model-run test of [the stop for staging tables](shared-staging-table-narrows-whole-table.md).

**How it shows.** `orders` has `!card`, and its rows reach the whole table `report` by two exchanges. The stream stops, as documented. After the remedy that it names, it stops again, since `card` "would no longer be left out". A replica's `report` is empty meanwhile. The list `*, card` gets it going, with a right copy.

**Cause,** by reading. `carryBack` gives the table's former id the aliases of its present one, and the remedy settles only the guesses among those.

**Open.** Nothing has been built. The remedy could settle every alias that was carried back from a guess.

**Test.** `tables.TestTheRemedyForAnExchangeWorksForATableWithNoPartitions` is expected to fail, and carries out the second remedy.
