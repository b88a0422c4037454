# Imports, restores and range deletes pass under watermarks in silence

**Found by** a model's reading of the manual, which [admits it](../../docs/guarantees.md).

**How it showed.** After a range delete, a consumer gets no delete, clear or error, and its watermark goes on. Its copy keeps rows that the store no longer has. `DROP` and `TRUNCATE` delete by range. Rows that `IMPORT INTO`, Lightning, a BR restore or an ingested index put in place are missed likewise, unless a catch-up happens to meet them, so two consumers can disagree. `scenarios/store/imports.yaml` plays both kinds, and its `safety` check allows an ingested row to come or not.

**Cause.** These writes go around TiKV's transactions, and its change feed does not carry them.

**Open, and beyond any puller.** In TiKV's `components/cdc/src/delegate.rs`, `sink_data` passes on puts and deletes, and skips every other command. `cdcpb` has no event for an ingest or a range delete, and neither changes a shard's epoch. So a puller receives the same bytes whether or not one has happened. Each other way to learn of it fails too:

| Way | Why not |
|---|---|
| Watch the Raft index of events for jumps | Elections, log compaction and pessimistic locks make jumps too, and an idle shard sends no index. `UnsafeDestroyRange`, by which TiDB frees a dropped table, does not go through Raft at all |
| Watch placement's sizes | They are estimates that come up to a minute late, and do not move for a few rows or for an import that replaces rows |
| Compare checksums with the store | That reads every row. It could find a difference hours after the watermark, but not before it |
| Follow TiDB's DDL jobs, as TiCDC does | It would need TiDB's schema and a notion of tables, which is a feature. It covers drops only under TiDB, and not Lightning or BR |
| Pose as a TiCDC changefeed under `/tidb/cdc/` in PD's etcd | Lightning and `IMPORT INTO` would then refuse to run. That stops users' imports, leaves drops silent, and could confuse a real TiCDC |

A rescan of the keys mends a copy, but somebody must know to ask for it.

**Test.** `TestAConsumerHearsOfARangeDelete` in `test`, expected to fail. `TestIngestsAndRangeDeletesMissTheLiveFeed` shows that the stand-in's feed lacks both kinds.
