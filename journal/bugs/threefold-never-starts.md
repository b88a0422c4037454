# Three pullers never end a cold start at three times Larkspur

**Found by** `fairfeed-lab run scenarios/threefold.yaml`.

**How it shows.** With 1.5 million shards, the subscriptions do not become live.

**Open.** It is not traced, and may share its cause with [scans on pullers that lack CPU](scan-stalls-quiet-shards.md). It needs the whole machine, so that scenario is its only test.

**Scenario.** `scenarios/threefold.yaml`. No small test can show this, since it takes 1.5 million shards.
