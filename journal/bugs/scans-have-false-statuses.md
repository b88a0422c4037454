# A status can miss a scan, or misjudge its wait

**Found by** the history check and earlier model-run tests, which left these as [leads](../leads.md).

**How it shows.** An added table shows no scan until a consumer connects. A forecast [said 2 s for a wait of 30](small-pullers-slow-snapshots.md). After a restore of etcd, a subscription can show as failed just before it is held, as in history seed 31004.

**Cause.** Only a stream works out which tables a change of rules has added. The forecast spreads the shards over the nodes that led them at acceptance. The third is not traced.

**Fix** of the first. The status asks the catalog what the stream would, and waits up to a second for the definitions.

**Open.** The other two. The third takes faults on a loaded machine to show.

**Test.** `TestAnAddedTableShowsItsScanAtOnce`.

**Scenario.** `scenarios/known/forecast-after-lost-nodes.yaml`. No small test can show this, since it compares a forecast with the real time that a scan takes after its leaders have moved. In one run the forecast was 11.6 s off, where 3 are allowed.
