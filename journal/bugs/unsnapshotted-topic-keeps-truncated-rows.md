# A topic that had no snapshot got no deletes of the rows from before it

**Found by** a model's reading, while fixing [such a topic's changes of columns](unsnapshotted-topic-keeps-old-columns.md).

**How it showed.** A reader had its copy from TiCDC, and a Kafka subscription went on from there with `--start`. A `TRUNCATE`, a drop, a rename or a change of key deleted only the rows that had been written since. In a table with no key, a change of columns gave the copy the others twice.
So it was after `--remove-table`, a narrower `--where` and a seek with a snapshot, and for tables or topics that came with `--changes-only`.

**Cause.** The sink [found the rows to delete](../tables-in-kafka.md) among its own records.

**Fix.** The register marks each id that a stream begins with and does not scan. Before such an id is vacated or scanned, the leading part has a puller read it from the store, and deletes those rows. The purge follows, and finds only what is left.
The read is as of the acknowledged position, which at a DDL is just below it, and under the rules that were acknowledged. A seek stores both, and holds that history until the sink has acknowledged again.

Webhooks and files lack the mistake: they name the keys and tables that are emptied, and list no rows.

| Option | Why it lost |
|---|---|
| Read TiCDC's records too | Retention has usually dropped most, and the topics may be new |
| Peek at a made-up position, as `verify` does | A peek has the present rules, so it cannot see a removed table |
| Read the store from the sink's process | It would pass the scan cap, and `--sinks=only` has no definitions |
| Keep each table's first rules in the register | They may take 128 KiB, and would let out rows that have been withheld since |

A first design forgot that a condition cannot be tested once its column is dropped. So with `--where`, a table that loses a column's name has its inherited rows deleted at that DDL.

**What stays unknown** is [an open bug](topics-readers-keep-unknown-rows.md). The store cannot show an inherited row that went in history which is gone. Those that a seek or a `--where` hides got [a fix of their own](skipped-changes-hide-inherited-rows.md).
With the history gone, the sink stops if the topic has another program's records. Otherwise it goes on, since its readers may have begun with it, and for them the manual's seek gives a right copy.

**Cost.** One scan of each such table, during which no part delivers, and which begins again after a failure. Readers who began empty get deletes of rows that they never had. A process with `--sinks=only` needs one upgraded puller before it writes tables to Kafka.

**Tests.** `tables.TestACopyFromBeforeItsTopicLosesTheRowsThatGo`, `TestInheritedRowsGoThroughFailuresAndACrash`, `kafka.TestInheritedRowsWhoseHistoryIsGoneStopATakeover`, `TestAnEarlierReleasesTablesInheritRowsIfSomeWereSkipped` and `catalog.TestASeekHoldsWhatATopicsReadersHadUntilItsSinkHasLooked`.
