# An update of a hashed column could lose a row from a copy of all partitions

**Found by** a review of the manual. An independent test then kept 16 such copies right, by the rule that the manual gave under Dispatchers.

**How it showed** With `partition=columns` or `index`, a reader that keeps one copy for all partitions, and compares no timestamps, could apply the delete last.

**Cause** The row must leave its partition, and Kafka orders nothing across two. TiCDC does the same.

**Why no records can mend it** Let a row's hashed value go from one in partition P to one in Q. A reader with a copy for each partition, which is what such a dispatcher is for, needs P's last record of that key to be a delete. Kafka lets a reader of all partitions take all of Q and then all of P, so that reader needs the same record to be the row. It cannot be both.
To stop only at such an update would not do either. A delete, and an insert of the same key a year later, move a row too, and the sink would have to remember every key.

**Fix** A sink of copies stops before it writes a table whose hashed columns are not all in its key, unless the topic has one partition. `readers=partitions` says that the readers can follow a row, and a URI that hashes the key suits the others.

**Cost** One more word in such a URI. Tables that release `5f0f7990` began go on without it, since its manual told their readers what to do.

**Test** `TestRowsMoveBetweenPartitionsOnlyForReadersThatCanFollow`.
