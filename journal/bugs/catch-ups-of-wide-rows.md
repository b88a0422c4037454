# Catch-ups of wide rows pass the scan cap

**Found by** an independent model-run test with the lab.

**How it showed.** A few of 16,000 shards take rows of up to 1 MB, while nodes and then pullers restart gracefully. On 8 cores, `9d9df55` left **154 and 153 ms** of work waiting at a node, on two seeds, where [the cap](../scan-cap.md) allows 100 ms. A larger run of this kind had 128 to 131 ms in three runs. No row was wrong.

**Cause.** Not traced. We suspect the [window of registrations](../registration-window.md), which is sized for the many short catch-ups and cannot tell a long one beforehand.

**Open.** It has not been worked on, nor measured again since `9d9df55`. Left to try: log what waits at the node at the peak, and keep shards that lately had large changes out of the window.

**Test.** No test asserts a speed. This fails its `scan_cap` check:

```sh
bin/fairfeed-lab run scenarios/known/catch-ups-of-wide-rows.yaml
```
