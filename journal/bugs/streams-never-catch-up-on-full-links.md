# With faults on nearly full links and little CPU, streams never catch up

**Found by** the lab's `cases/faults-on-full-links.yaml`, and again by an independent model-run test.

**How it showed.** On four cores, streams of `9d9df55` never catch up. On eight, the longest lag is 13 s. No row was wrong.

**Cause.** Not fully traced. Recoveries, the scan and live changes share links that have little to spare, and on four cores the lab's own packet carrier and consumers take over half of the machine.

**Open.** It has not been worked on, nor measured again since `9d9df55`. [Earlier designs](../registration-window.md#bound-the-pages-not-the-window) were tried on four cores, and the best still fell 60 s behind. Left to try: give the lab cores of its own, to tell its share from the puller's, and stop the scan altogether while a recovery loses ground. Until then, leave links and processors the room that the manual asks for.

**Test.** No test asserts a speed. This shows it:

```sh
taskset -c 0-3 bin/fairfeed-lab run scenarios/cases/faults-on-full-links.yaml
```
