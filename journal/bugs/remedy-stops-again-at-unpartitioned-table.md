# After the remedy for an exchange, a table with no partitions stops the stream again

**Found by** an independent model-run test of [the stop for staging tables](shared-staging-table-narrows-whole-table.md).

**How it shows.** `orders` has `!card`, and its rows reach the whole table `report` by two exchanges. The stream stops, as documented. After the remedy that it names, it stops again, since `card` "would no longer be left out". A replica's `report` is empty meanwhile. The list `*, card` gets it going, with a right copy.

**Cause,** by reading. `carryBack` gives the table's former id the aliases of its present one, and the remedy settles only the guesses among those.

**Fix.** With [the allow-list](../allow-list.md), a command settles every DDL up to its own time, so no stream stops at one twice.

**Test.** `tables.TestTheRemedyForAnExchangeWorksForATableWithNoPartitions`. The model in `view` also carries out each remedy that an error names.
