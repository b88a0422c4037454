# After `consume --ack -n`, a snapshot's status counted rows that were not printed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Three runs with `-n 10` printed 30 rows of 1,000. `describe` then had 1,536 rows. No row was lost. Its `share_done` of 0.999 came without `-n` too, since the store had not estimated those rows, as the status said.

**Cause.** The command gave the unprinted keys back to its position, and left the position's counts as they were.

**Fix.** It takes those rows off the counts too, if the position has reached their timestamps. A rolling snapshot's message counts only from its latest page, so the status can be low by part of one message.

**Test.** `cli.TestAPositionCountsOnlyTheSnapshotRowsThatWerePrinted`.
