# The answer to a stop at an exchange sent the rows of a withheld table

**Found by** an independent model-run reading of [the new rules](../rules-apply-forwards.md), and then by the model, once it no longer excused that.

**How it showed.** A partition of a sent table was exchanged with an excluded table, and the stream stopped. The operator deleted the secrets from the partition, and answered with `--add-table`. The stream scanned the partition as of the exchange, and sent the deletes too.

**Cause.** An answer counts from the stop, so that a table misses no change. That held for all its partitions.

**Fix.** A verdict can leave out partitions. One that has come from a table which was excluded, waited or had other rules counts from the command, which prints so. The other partitions, and one from a mere staging table, still count from the stop.

**Test.** `view.TestAnAnswerSendsNoEarlierRowsOfAPartitionThatWasWithheld`, and the model.
