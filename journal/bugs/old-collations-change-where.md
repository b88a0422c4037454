# `--where` ignored case where TiDB compares bytes

**Found by** an independent model-run test against TiDB's manual.

**How it showed.** With `new_collation_enabled = False`, `state <> 'draft'` dropped `'DRAFT'`.

**Cause.** The collation's name alone decided.

**Fix.** A puller reads that row of `mysql.tidb` before its first stream with a condition.

**Cost.** One small scan for each process.

**Test.** `tables.TestAClusterWithoutNewCollationsComparesBytes`.
