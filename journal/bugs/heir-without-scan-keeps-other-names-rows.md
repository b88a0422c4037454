# With `schemas=true`, an heir with no snapshot leaves some predecessors' rows under their old keys

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Two sinks in one compacted topic were replaced by one with `--start`. Once its tombstones had been compacted away, a new reader had 10 rows that the store had deleted.

**Cause.** A record's key holds the name of its schema, and a sink writes one name. Only a clear deletes the rows of the others, and a sink with no snapshot has none. By reading, keys that are added with `--changes-only` fare the same.

**Fix.** Before it writes or acknowledges anything of an epoch, a part asks the catalog which keys it is taking up with no scan (`TakenUnscanned`). If there are any, it reads the whole topic, and stops if one has a row under another name. Nothing is lost, and the seek with a snapshot that it asks for deletes those rows.
A sink that is new to the topic does the same when it chooses its name. That half came first, and [stopped at deleted rows too](heir-stops-at-deleted-rows.md).

The keys are those added with `--changes-only` since the part's last acknowledgement, less those that owe their rows, since a clear comes for them.
A seek, an import or a change of parts may forget those additions, so until the first acknowledgement after one, all the keys of a sink that has skipped rows count. Otherwise a seek with no snapshot would get past the stop.

Two ways that need no stop were rejected:

| Way | Drawback |
|---|---|
| Store a name for each range of keys | The ranges of a deleted subscription are not known, and those of two may interleave |
| Write each such row again under the sink's name, and delete the old one | Needs a second pass for the values. The two records lie in different partitions, so readers need versions, and the sink would have to invent one |

**Cost,** only with `schemas=true`. One read of etcd for each epoch and each start of a part. A sink that has skipped rows reads the whole topic at each of those events, in each part, and delivers nothing meanwhile. The request itself cannot be refused, since it cannot wait for that reading.

**Test.** `kafka.TestAnHeirWithNoSnapshotStopsAtRowsUnderTwoNames` and `TestKeysAddedWithNoScanStopAtRowsUnderAnotherName`, `catalog.TestKeysAreTakenUnscannedUntilThatIsAcknowledgedOrTheirRowsAreOwed`, and `sinks.TestASinkStopsAtAnotherNamesRowsOfKeysThatAreAddedWithNoScan`. The first reproduction now ends at the stop.
