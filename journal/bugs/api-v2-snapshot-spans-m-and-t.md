# Under API v2, a snapshot of metadata and tables never began

**Found by** an independent model-run test of the core.

**How it showed.** A subscription to the prefixes `m` and `t` got no row while one shard had keys of both.

**Cause.** A page covers all of a shard's wanted keys and those between them, and the node refused that range at every try.

**Fix.** A page of TiDB's keys that begins in the metadata ends there too (`tikv.PageSpan`).

**Cost.** One more page in one shard, under either API version.

**Test.** `TestASnapshotHasMetadataAndTablesOfOneShardUnderAPIv2` in `test`.
