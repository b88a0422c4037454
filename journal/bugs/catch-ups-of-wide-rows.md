# Pages behind a window of registrations pass the scan cap

**Found by** an independent model-run test with the lab.

**How it showed.** A few of 16,000 shards take rows of up to 1 MB, while nodes and then pullers restart gracefully. On 8 cores, `9d9df55` left **154 and 153 ms** of work waiting at a node, on two seeds, where [the cap](../scan-cap.md) allows 100 ms. No row was wrong.

**Cause.** Not the wide rows, which we had blamed. The figure was the same in every run, and it is six pages of 25 ms and a few registrations.
How many pages may run [beside a wide window](../registration-window.md#bound-the-pages-not-the-window) goes by how long the last one took. While leaders move, a node rejects pages within a millisecond, as a trace of another scenario showed. Such a page was taken for the measure, so all six seemed to fit.

**Fix.** Only a read that the node has served is measured. A page that gives up its slot before its answer has arrived is measured once that proves good.

| Build | Seed | Cores, of a busy machine | Work that waited |
|---|---|---|---|
| `5c3105f` | 3307 | 5 | **155 ms** |
| The fix, traced | 3307 | 3 | 45 ms |
| `5f21839` | 71, 72 | 3 | 50 and 44 ms |
| `def7ed4` | 3307 | 2 | 43 ms |

**Tests.** `slots.TestARejectedPageIsNotTakenForAShortOne`, `slots.TestAPageThatLeftItsSlotEarlyIsMeasuredOnceItIsServed` and `scenarios/cases/catch-ups-of-wide-rows.yaml`.
