# Imports, restores and range deletes pass under watermarks in silence

**Found by** a model's reading of the manual, which [admits it](../../docs/guarantees.md).

**How it showed.** After a range delete, a consumer gets no delete, clear or error, and its watermark goes on. Its copy keeps rows that the store no longer has. `DROP` and `TRUNCATE` delete by range. Rows that `IMPORT INTO`, Lightning, a BR restore or an ingested index put in place are missed likewise, unless a catch-up happens to meet them, so two consumers can disagree. `scenarios/store/imports.yaml` plays both kinds, and its `safety` check allows an ingested row to come or not.

**Cause.** These writes go around TiKV's transactions, and its change feed does not carry them.

**Open.** Nothing has been tried. A rescan of the keys mends a copy, but somebody must know to ask for it. Lightning and `IMPORT INTO` look for TiCDC's changefeeds under `/tidb/cdc/` in PD's etcd, and refuse to run beside one. Posing as one would end the silence for those two, but by stopping users' imports, and would not cover drops.

**Test.** `TestAConsumerHearsOfARangeDelete` in `test`, expected to fail. `TestIngestsAndRangeDeletesMissTheLiveFeed` shows that the stand-in's feed lacks both kinds.
