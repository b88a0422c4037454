# A sink that takes only changes got all its rows when a rival cluster's was deleted

**Found by** an independent model-run test of [the fix for a move that is called off](aborted-move-cuts-replay.md), which had brought it in place of a loss.

**How it showed.** The sink ran in two clusters for longer than the store keeps its history, and the second one's was deleted. The first one's mend sent a clear and a snapshot, though the history from the other's last position was there.

**Cause.** The witnesses had last heard of that position in the other's first second.

**Fix.** They also hear of a running sink's position when it is deleted or stops, and each time that it has gained two minutes, in case its cluster dies.

**Cost.** A puller writes a note to each witness every two minutes for each such sink, and more often while that catches up.

**Test.** `catalog.TestTheReachOfARunningSinkIsRenewed`.
