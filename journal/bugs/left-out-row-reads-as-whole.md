# A copy that lacked a refused row still read as whole

**Found by** a model's reading of the manual for caveats that stood in for fixes.

**How it showed** After a `pass` or a dead letter, a table lacked the key under a current watermark. The other sinks' copies kept its earlier value, and nothing at the destination said so.

**Cause** Only the operator was told, by the log, the status and a counter. Readers were not.

**Fix** A table's progress lists the missing keys, in the same transaction, and its watermark is null until each has been written, deleted or cleared. A flag alone would have needed a full reload for one bad row. A third table would have had no limit, but a copy of the two documented tables would have lost it in silence. So the list is bounded, and its overflow needs a snapshot.

Markers and notices have `left_out`. Writing a delete or a `clear` in the row's place was rejected: a receiver would act on a deletion that never happened, and its copy would be wrong all the same. No sink can make that copy right, since the destination cannot hold the row. A webhook or a topic without `watermarks` is told nothing, as nothing there claims that the copy is whole. A puller of the last release that runs the part during an upgrade ignores the list.

**Test** `TestATableHasNoWatermarkWhileItLacksAKey`, `TestKeysThatAreTooManyToListAreMissingUntilAllAreCleared`, `TestAReaderLearnsWhichKeysWereLeftOut`, and `TestARowThatIsLeftOutIsAnnouncedBeforeTheWatermark` for Kafka and webhooks.
