# A column named like one of the sink's own stopped a replica

**Found by** a model's reading, while looking for more of [Spark's mistake](spark-takes-c2-for-another-column.md).

**How it showed.** A table with no clustered key and a column `_fairfeed_rowid`, as one that was loaded from a replica's dump may have, stopped the sink with "Duplicate column name". So did `_fairfeed_partition` in a partitioned table, and `_fairfeed_utf8_N` beside a `latin1` key. No row was wrong.

**Cause.** The sink's own columns, and its index of the rows' ids, had fixed names. It also knew that index by its name.

**Fix.** Such a name gets a `_` for as long as the source's table has it, in any case. The source's columns keep theirs, so a replica that worked is unchanged, and its virtual columns still read the right ones. The index is known by its column.

**Not changed.** The passing names `_fairfeed_column_N` and `_fairfeed_SERIAL`, which a swap of names uses, and the database `fairfeed`.

**Test.** `test/replicas.TestRules`, "own names".
