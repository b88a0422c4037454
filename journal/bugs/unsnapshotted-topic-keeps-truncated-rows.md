# A topic that had no snapshot gets no deletes of the rows from before it

**Found by** a model's reading, while fixing [such a topic's changes of columns](unsnapshotted-topic-keeps-old-columns.md).

**How it shows.** A reader has its copy from TiCDC, and a Kafka subscription goes on from there with `--start`. A `TRUNCATE`, a drop, a rename or a change of key deletes only the rows that have been written since. The copy keeps the others. In a table with no key, a change of columns then gives it those rows twice.

**Cause.** The sink [finds the rows to delete](../tables-in-kafka.md) among its own records.

**Open.** Nothing was built. TiCDC's records could be read too, but retention has usually dropped most. A fix must scan the table as of just before the DDL, which no stream can do yet.

**To avoid it.** Once the sink has caught up, seek it with a snapshot. Build the copy of a table that has no key anew from that.

**Test.** The case "earlier rows" of `tables.TestATopicThatHadNoSnapshotStaysRightThroughChangesOfColumns` is expected to fail.
