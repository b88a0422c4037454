# Behind a proxy that answered 502 to large bodies, a webhook sent about one row a second

**Found by** an independent model-run test of the sinks.

**How it showed.** Rows had 40 KB, and the proxy failed bodies over 64 KB. The lag grew as fast as the clock, though single rows would have carried eight times the load.

**Cause.** Such a failure only cut the pace, and the next success doubled it past the limit again. Each failure holds its lane for two seconds or more.

**Fix.** The lanes share a suspected limit, below the size that kept failing while an empty batch passed. A batch above it is cut at its first failure.
The files' limit of that kind lasts ten minutes. That would not do here: a receiver whose database is down gives the same answers, and would get one row at a time for long after. So it lasts 15 s, and twice as long whenever it is found again soon after it has lapsed, up to ten minutes.

**Cost.** After such an outage, batches stay small for 15 s. A real limit costs a few seconds each time that it is tried again. Outages that followed each other closely [passed for a limit](brief-outages-pass-for-a-limit.md).

**Test.** `webhook.TestBatchesStayBelowTheSizeAtWhichAProxyFails`, and `TestBatchesSoonGrowAgainAfterAnOutageThatLookedLikeALimit` for the cost.

[One rule for every sink's sizes](../size-limits.md) has replaced this fix, and passes its tests.
