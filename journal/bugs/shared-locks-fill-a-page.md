# A page that shared locks had filled passed for the last

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** With 2,100 keys of two holders each, a shard was resolved past an open transaction behind them.

**Cause.** TiKV counts each holder towards a scan's limit, and returns one entry for the key.

**Fix.** Holders are counted. The other paged reads were compared with the source too: `KvScan` returns a pair for each lock that it counts, and `RawScan` and `BatchScanRegions` count only what they return.

**Test.** `store.TestSharedLocksDoNotHideAnOpenTransaction`.
