# Under API v2, a dead client's lock was never cleared

**Found by** an independent model-run test of the core.

**How it showed.** A client died in mid-commit in the shard of TiDB's definitions. No row or watermark came until another reader cleared its lock.

**Cause.** A scan for locks covered the whole shard. Under API v2 a node refuses any range that is not wholly under `m` or wholly under `t`. Pushes, polls and the check for lost data use the same scan.

**Fix.** `ScanLocks` takes a shard's keys under `m` and under `t` in turn, once a node has shown that it runs API v2. No other key can be followed there.

**Cost.** One refused call for each process. A lock of a keyspace that shared such a shard would still not be cleared.

**Test.** `TestLocksAreFoundUnderAPIv2` in `test/store`.
