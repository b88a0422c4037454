# A status can miss a scan, or misjudge its wait

**Found by** the history check and earlier model-run tests, which left these as [leads](../leads.md).

**How it shows.** An added table shows no scan until a consumer connects. A forecast [said 2 s for a wait of 30](small-pullers-slow-snapshots.md). After a restore of etcd, a subscription can show as failed just before it is held, as in history seed 31004.

**Cause.** Only a stream works out which tables a change of rules has added. The forecast spreads the shards over the nodes that led them at acceptance. Upkeep recorded a failure while the ledger had yet to say whether a restored subscription may go on.

**Fix** of the first. The status asks the catalog what the stream would, and waits up to a second for the definitions.

**Fix** of the third. Upkeep leaves a restored subscription alone until it is mended or held. Seed 31004 was not run again.

**Open** for the forecast. Going by a scan's past pace while it has under half of its slots was built, and left out: its test counted the scan's whole time as a wait for the consumer, so nothing showed that it helps.

**Tests.** `TestAnAddedTableShowsItsScanAtOnce` and `catalog.TestARestoredSubscriptionIsNotCalledFailedBeforeItIsHeld`.

**Scenario.** `scenarios/known/forecast-after-lost-nodes.yaml`. No small test can show this, since it compares a forecast with the real time that a scan takes after its leaders have moved. In one run the forecast was 11.6 s off, where 3 are allowed.
