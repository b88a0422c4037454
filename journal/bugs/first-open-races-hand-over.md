# A sink that first opened a receiver just as another left it was missed by both

**Found by** a model's review of [the fix for a sink that had yet to open its receiver](unbound-heir-is-missed.md). It was not seen on real processes.

**How it showed.** Two sinks deliver the same keys to one receiver. The one with the later epoch is deleted, removed or moved within milliseconds of the other's first opening it. The other keeps its earlier epoch, so its changes lose to the rows that were left, under watermarks.

**Cause.** The leaver looks for heirs and then writes. The newcomer looks for leavers and then stores its place. If both look before the other writes, neither finds anything.

**Fix.** A place has one key that each newcomer rewrites, and one that each leaver does. Each reads the other side's key before it looks, and its write depends on that key. So the second to write looks again, and finds the first.
That covers a delete, a removal, a move, a seek that forgets a clear, and an import that replaces a sink. The import fails with `UNAVAILABLE` and can be repeated; the others try again by themselves.

One key for both sides was rejected, since the leavers of one import would have failed one another. A second look after the write would leave the gap to a puller that dies in between.

**Cost.** One more read of etcd for each of those requests, and two empty keys for each place, named by a hash of 16 bits. A puller of an earlier release takes no part.

**Tests.** `catalog.TestASinkThatFirstOpensAPlaceOutbidsOneThatLeavesMeanwhile` and `TestASinkThatLeavesHandsOverToOneThatFirstOpensThePlaceMeanwhile`.
