# A Kafka archive had every row twice once its key's records got another form

**Found by** an independent model-run test of the archives.

**How it showed.** After `MODIFY id BIGINT` in Debezium, the rows came again under other keys. Compaction kept both, and a later delete left the twin.

**Cause.** A mirror deletes the rows under their former keys, and an archive spared them in place.

**Fix.** They are [set aside](rotated-table-overwrites-kept-records.md), unless the keys are sure to have the same bytes, as a wider integer does in canal-json. The first version went by the table's id, and so missed the same change by gh-ost. It now goes by the name.

**Test.** `kafka.TestAnArchiveSetsAsideTheRowsWhoseKeysGetAnotherForm`.
