# A lost marker let a later abort take a Kafka sink's confirmed rows

**Found by** a reading of the code. An independent model-run test of the sinks then showed it on a real broker.

**How it showed.** A partition kept a transaction's last batch and lost its commit marker, as an unclean election can. The sink's next abort, as of a probe, then aborted that batch too, with no error.

**Cause.** After an election the sink looked only for its last batch, and found it.

**Fix.** It also looks at its producer's next batch there, which must be a marker. Demanding a marker at once would stop sound sinks, since the coordinator writes it after its answer. But where nothing follows the batch for a transaction's timeout, the sink stops too. The first version took such a batch for verified, passed its unit test, and lost the rows on the real broker.

**Cost and limit.** One more small fetch for each end that is verified. The search gives up after 16 batches of other producers.

**Test.** `kafka.TestALossOfJustATransactionsMarkerStopsTheSink`, and `TestATransactionThatNeverGetsItsMarkerStopsAnIdleSink`.
