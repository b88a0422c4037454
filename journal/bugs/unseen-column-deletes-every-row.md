# Adding a column that `--columns` leaves out deleted every row for a while

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** `ADD COLUMN flag INT NOT NULL` brought a delete of each row, and then a scan.

**Cause.** The whole definition said that the rows must come again. The narrowed one had not changed, so the sink did not take them for overwritten.

**Fix.** The stream decides once, on the definitions that the reader sees, and the change says whether its rows are `overwritten`. The sink no longer guesses. Nor does the conversion of such a column empty the topic.

**Cost.** None.

**Test.** `tables.TestATopicGoesByWhatItsReadersSee`.
