# A heavy stream that the puller merges is the first to fall behind

**Open.** When thousands of small, busy subscriptions fill a puller's CPU, a heavy plain gRPC stream falls behind without bound, while Go consumers of the same keys stay fresh.
The status says that the puller is over capacity.

To see it, give the small subscriptions of `scenarios/cases/gateway-beside-many-subscriptions.yaml` 30,000 changes a second. On two puller cores, one run had a lag p99 of 4.8 s and another 24 s.

Each of the stream's messages waits for its connection's writer, and that for every other goroutine. [Idle subscriptions](../idle-subscriptions.md) has the trace, and what was tried.

[Crowding](../crowding.md) shows no clear gain here. In alternate runs of 28 s on eight cores, the p99 was 4.9 and 3.2 s without it, and 3.3 and 4.3 s with it. Neither build fell behind without bound in those.

**Scenario.** `scenarios/known/merged-stream-starves-first.yaml`. No small test can show this, since it comes of the order in which Go runs goroutines on full processors.
