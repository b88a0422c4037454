# A status can miss a scan, or misjudge its wait

**Found by** the history check and earlier model-run tests, which left these as [leads](../leads.md).

**How it shows.** An added table shows no scan until a consumer connects. A forecast [said 2 s for a wait of 30](small-pullers-slow-snapshots.md). After a restore of etcd, a subscription can show as failed just before it is held, as in history seed 31004.

**Cause.** Only a stream works out which tables a change of rules has added. The forecast spreads the shards over the nodes that led them at acceptance. Upkeep recorded a failure while the ledger had yet to say whether a restored subscription may go on.

**Fix** of the first. The status asks the catalog what the stream would, and waits up to a second for the definitions.

**Fix** of the third. Upkeep leaves a restored subscription alone until it is mended or held. Seed 31004 was not run again.

**Fix** of the forecast. Its inputs are now measured when the status is asked for:

| Input | Was | Is |
|---|---|---|
| The nodes of the shards that are left | As at acceptance | Counted in the owners' feeds. One answer visits about 500,000 shards at most, and further snapshots go by their censuses |
| Other snapshots' work on the busiest node | An even share | At least that node's share of all followed shards |
| The slots that pages get | All | Those that polls, registrations and history leave, by the lesser of their means over 3 and 30 s. So a cold start announces no pacing |

`scenarios/cases/forecast-after-lost-nodes.yaml` was 11.6 s off, and is 0.29 s off. `scan-status.yaml` is 0.04 and 0.12 s off, as before. Each is one run.
The last of 24 snapshots in line for one node, beside polls, was at most 14 s off a minute or two ahead.

| Rejected | Why |
|---|---|
| A scan's past pace | It is zero for a snapshot that waits behind others, which was the case that was 28 s off |
| A new census at the placement server | Every listing would make it visit all shards again |
| A sample of the leaders | The busiest of 60 nodes would be overrated by about 8%, by arithmetic |

**Tests.** `TestAnAddedTableShowsItsScanAtOnce`, `catalog.TestARestoredSubscriptionIsNotCalledFailedBeforeItIsHeld`, `admin.TestAForecastFollowsTheLeadersAndTheSlotsThatOtherTasksKeep` and `slots.TestOnlyLastingWorkCountsAgainstTheSlotsOfPages`.
