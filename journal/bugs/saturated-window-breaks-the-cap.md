# A saturated puller's window of registrations broke the scan cap

**Found by** full-size runs of `hot-range`, `larkspur-zones`, `threefold` and `pullers-fail-tables`.

**How it showed.** `scan_cap` failed with 101 to 115 ms of one node's work waiting, in a cold start or after a restart. We first blamed reads of history, since the first two runs to fail had read much. Those take a slot each, and had no part in it.

**Cause.** A window is sized by how many registrations were outstanding when one was sent, and how long that took. A busy puller sends while it reads a batch of answers, so it counts some that the node has long served, and overrates the node.
Slow answers usually correct that. But [a saturated puller's window does not shrink](../being-late.md), so it kept the highest of all its estimates. In the model one such puller kept 96 ms of work at a node, where its share is 25.

**Fix.** While it is saturated, a puller counts only the registrations that it sent together, which the node has certainly served since.

| Work that waited in the model, and how busy the node was | Before | After |
|---|---|---|
| One puller, up to 40 ms late | 75 ms, 98% | 23 ms, 77% |
| One puller, up to 100 ms late | 96 ms, 73% | 22 ms, 39% |
| Three pullers, up to 100 ms late | 102 ms, 89% | 65 ms, 78% |

Counting only one call's batch kept the window at 3 ms, since the slots' registrations were ahead of it. Bounding it by the puller's own rate was not built: a saturated puller is slow, and needs large batches most.

**Cost.** A puller that reads its answers tens of milliseconds late registers more slowly, as the table shows.

**Test.** `queue.TestTheWindowsOfSaturatedPullersStayWithinTheCap`.
