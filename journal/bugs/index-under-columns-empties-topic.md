# A unique index emptied a topic whose key `--columns` leaves out

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** With the primary key left out, `ADD UNIQUE INDEX` deleted every row, and none came again.

**Cause.** The scan was decided on the whole definition, whose key stayed. The sink purged by the narrowed one, whose key changed.

**Fix.** The stream decides once, on the definitions that the reader sees, and the change says whether its rows are `overwritten`. The sink no longer guesses.

**Cost.** None.

**Test.** `tables.TestATopicGoesByWhatItsReadersSee`.
