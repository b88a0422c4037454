# A removed table's rows outlived its purge

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** With two parts, 26,000 of 30,000 rows stayed after `--remove-table`, and no snapshot found them. A webhook could likewise get rows after the `schema` that drops their table.

**Cause.** Part 0 acted on the new epoch's tables while the others still wrote the last one's rows.

**Fix.** Each part says in the roster which epoch it has come to, and part 0 waits for that. A part that is stuck at a request gives it up. The roster is no fence, so a Kafka part also checks the epoch between its last record and the commit.
Waiting for acknowledgements would not do: the others can give none until part 0 has defined the tables.

**Cost.** A change waits for every part, which takes up to 15 s if one is between tries.

**Test.** `kafka.TestAPartCommitsNoRowsOfAnEpochThatTheLeaderMayHavePurged`, `sink.TestTheLeaderListsAnEpochsTablesOnlyOnceTheOthersHaveLeftTheLast` and `tables.TestNoPurgeGoesWithoutItsScan/webhook`.
