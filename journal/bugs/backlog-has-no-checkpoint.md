# A slow worker could acknowledge nothing of a backlog

**Found by** an independent model-run test of the Python client.

**How it showed.** A worker that took 10 ms a row began with 4,000 waiting, and was killed after 20 s. All 1,900 came again.

**Cause.** A leg reads the log in batches of 256 KB with one watermark each, and the backlog fitted in one. That holds for every client.

**Fix.** A batch ends at the log's next stamp once it is a sixteenth of what the leg has sent. So any life keeps most of its work, and after 4 MB the batches are as before.

| Not chosen | Why |
|---|---|
| A checkpoint for each second of the log | A consumer whose commit takes over a second would never gain |
| Counting the short batches as a backlog | Tried: an established stream that was a little behind then waited for spare capacity |

**Cost.** Up to about a hundred more messages for each leg.

**Test.** `leg.TestASmallBacklogComesWithManyWatermarks`.
