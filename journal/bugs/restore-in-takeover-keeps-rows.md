# A restore during a takeover's snapshot left truncated rows with the readers

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** A Kafka sink took over from TiCDC with `--start-ts` and `--snapshot`. The table was truncated and PD's etcd restored before that snapshot was delivered. The readers kept about 270 of 300 rows for good.

**Cause.** The import swapped the exact snapshot for a rolling one, and its end was taken for the exact one's. A seek or a change that does so is refused.

**Fix.** In that state an import begins the exact snapshot again, which is the one seek that is allowed. If the sink has rescanned a table meanwhile, no snapshot can be exact, so the sink stops at its next clear and names new topics.

**Test.** `catalog.TestAnImportKeepsATakeoversSnapshotExact` and `tables.TestAnImportInATakeoversSnapshotLosesNoDelete`.
