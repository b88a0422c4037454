# A status can miss a scan, or misjudge its wait

**Found by** the history check and earlier model-run tests, which left these as [leads](../leads.md).

**How it shows.** An added table shows no scan until a consumer connects. A forecast [said 2 s for a wait of 30](small-pullers-slow-snapshots.md). After a restore of etcd, a subscription can show as failed just before it is held, as in history seed 31004.

**Cause.** Only a stream works out which tables a change of rules has added. The other two are not traced.

**Open.** No fix has been tried.

**Test.** `TestAnAddedTableShowsItsScanAtOnce` is expected to fail. The other two have none.
