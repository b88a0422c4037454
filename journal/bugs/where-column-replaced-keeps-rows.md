# Rows stayed in a topic once another column took the name that `--where` tests

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After two renames in one DDL, a row that no longer matched stayed for good.

**Cause.** The stream emptied the table. The sink saw only renamed columns, took every row to come again, and wrote no deletes.

**Fix.** The stream decides once, on the definitions that the reader sees, and the change says whether its rows are `overwritten`. The sink no longer guesses. Rows are overwritten only if nothing else has emptied them.

**Cost.** None.

**Test.** `tables.TestATopicGoesByWhatItsReadersSee`.
