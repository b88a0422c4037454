# In Kafka, the next table of a name replaces the rows that an archive has kept

**Found by** the conformance suite, once it played [the same bug of Redis and OpenSearch](rotated-table-overwrites-kept-rows.md) on every sink. `5f0f7990` has it too.

**How it shows.** After `RENAME TABLE log TO log_2026; CREATE TABLE log LIKE log_2026`, a new row has the name and the key of a deleted one. A reader who keeps a copy replaces that row, and compaction removes its record. Readers who run the DDL messages rename their table, and keep both.

**Cause.** A rename leaves an archive's records under the former name, and its rescan brings only live rows to the new one.

**What would fix it.** The sink would have to read the kept records and write them again under the new name. Unlike Redis's rows, they have the name inside, in each protocol's own way, and with Avro a registered schema too. That has not been tried.

**Test.** The chapter "rotations" of `tables.TestEverySinkConforms`, which is expected to fail for Kafka.
