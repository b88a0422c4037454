# A stream stayed at an owner that was cut off from its node, if the heir had lost another

**Found by** an independent model-run test of the core promises.

**How it showed.** Each of two pullers was cut off from one of two nodes. A subscription of one shard had no watermark for the whole partition, though the heir reached its node.

**Cause.** A probe gave only the number of servers that a puller does not hear, and both said 1.

**Fix.** A probe also lists those nodes, and names the one that leads the leg's slowest shard. A stalled piece moves to a puller that hears that node and waits for none, and no other rule draws it back meanwhile.

**Test.** `merge.TestPick`.
