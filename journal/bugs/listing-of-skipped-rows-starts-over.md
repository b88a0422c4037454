# After a seek, a Kafka sink on flaky brokers never ended its list of skipped rows

**Found by** an independent model-run test of [the fix that added the list](skipped-changes-hide-inherited-rows.md). `f4bab5e9` has no such list.

**How it showed.** A seek skipped 20 MB of deletes, and the brokers hung up in place of 2% of their answers. The sink delivered nothing for minutes, and its register grew with each try.

**Cause.** Any failure began the list again. Its rows came in a map's order, so each try wrote other records. And they came in 256 small messages or more, with a commit for each.

**Fix.** A puller sends skipped rows in the order of their hashes, and in full messages. A record's key is its digest, so the sink passes over those that the register has. That run now catches up in 6 s, after 4 failures.

**Limits.** Each try reads the skipped changes again. The order differs between processes, so a puller's restart lists the rows again, which only repeats their deletes.
The rows that a new condition leaves out come as the scan gives them, and are passed over only where its pages are the same.

**Test.** `kafka.TestAListingOfUnseenRowsGoesOnWhereTheLastEnded` and `tally.TestKeysComeInOneOrderInAnyMemory`.
