# A sink that first opens a receiver just as another leaves it is missed by both

**Found by** a model's review of [the fix for a sink that had yet to open its receiver](unbound-heir-is-missed.md). It was not seen on real processes.

**How it shows.** Two sinks deliver the same keys to one receiver. The one with the later epoch is deleted, removed or moved within milliseconds of the other's first opening it. The other keeps its earlier epoch, so its changes lose to the rows that were left, under watermarks.

**Cause.** The leaver looks for heirs and then writes. The newcomer looks for leavers and then stores its place. If both look before the other writes, neither finds anything.

**Open.** No fix was tried, for lack of time. These are left to try:

- Make both writes conditional on one key for the place, which each of them rewrites. A delete, a removal and a move each write in their own way.
- Have each look again after its write. A puller that dies in between would still leave the gap.

Let a sink start delivering before its neighbour leaves, or else seek it with a snapshot.

**Test.** `catalog.TestASinkThatFirstOpensAPlaceOutbidsOneThatLeavesMeanwhile` is expected to fail.
