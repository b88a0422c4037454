# A heavy stream that the puller merges is the first to fall behind

**Open.** When thousands of small, busy subscriptions fill a puller's CPU, a heavy plain gRPC stream falls behind without bound, while Go consumers of the same keys stay fresh.
The status says that the puller is over capacity.

To see it, give the small subscriptions of `scenarios/cases/gateway-beside-many-subscriptions.yaml` 30,000 changes a second. On two puller cores, one run had a lag p99 of 4.8 s and another 24 s.

Each of the stream's messages waits for its connection's writer, and that for every other goroutine. [Idle subscriptions](../idle-subscriptions.md) has the trace, and what was tried.
