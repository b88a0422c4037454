# A burst that begins behind a backlog can fill a node's memory for feeds

**Found by** reasoning, while [the sudden burst](burst-fills-the-nodes-quota.md) was fixed. `scenarios/store/burst-behind-a-backlog.yaml` has since shown it, in some runs.

**How it shows.** A puller is 20 s behind a node that sends it 1 MB/s. The node's writes then jump to 100 MB/s. Five seconds later the node ends the written shards' registrations for every client, and the puller has yet to read the burst's first row. No change is lost.

**Cause.** A puller knows only what it has read. It is safe while the burst's rate times its delay fits what the pullers' shares leave, which is at least 192 MiB.

**Rules that need no estimate.** The only thing that a late reader knows at once is its delay.

| Option | Verdict |
|---|---|
| End any stream whose delay, at the most that a node can write, would fill its share | That is about 0.3 s. An overloaded puller would register every shard again and again |
| A limit on the delay that a puller can afford, such as 30 s | It covers only 6 MB/s |
| Read the socket at once, and queue the bytes on the puller's disk | It is exact when the processors are short, and no help when the link is. It also makes a late change dearer |
| Deregister, and read what is queued | It costs as many registrations as ending the stream |
| Ask the node for its metric of that memory | It is a second old, and so stops only slow bursts. See below |

**What TiKV 8.5.8 offers,** from its source. Each stream's queue is unbounded, and all draw on one quota (`cdc/channel.rs`). No message says how much is queued. The watchdog ends only a stream that has been idle for minutes.
The gauge `tikv_cdc_sink_memory_bytes` is set once a second (`cdc/endpoint.rs`, `on_timeout`), and `Debug.GetMetrics` gives it only with all the others.

**Two rules were built,** in commit `db1d027a`, which is not on main. One asks each node that is over a second late for that gauge, and ends the stream above 320 MiB. The stand-in's answer had 400 kB, which is a guess. The other ends any stream that is over 3 or 5 s late.

| | Today's rule | With the gauge | With a limit of 5 s | Of 3 s |
|---|---|---|---|---|
| Runs that filled the quota, at 50, 100 and 200 MB/s with one or two pullers | 3 of 8, at 50 and 100 | 2 of 7, at 100 and 200 | 0 of 6 | 0 of 3 |
| `burst-then-collapse.yaml`, longest lag in two runs, s | 9.9, 9.0 | 8.5, 8.4 | 42.1, 32.2 | 45.3, 45.8 |
| Its runs that did not recover in time | 0 | 0 | 1 | 2 |
| `links-shrink.yaml`, longest lag in one run, s | 35.8 | 40.3 | 48.4 | 43.9 |

The last three rows ran side by side on a quiet machine of 32 cores, as did three runs of each rule in the first. Its others ran on a crowded one, where six of the nine runs with one puller, under every rule, were too slow to drain.
A first version of the limit kept a stream's delay after ending it, and so ended the next at once. Its two runs are left out.

**Neither was kept.** The limit protects the node, but turns a burst that passes in 10 s into 40 s of lag, since the puller must register 125,000 shards again just when it has no CPU. That breaks the promise that overload passes, and on a real TiKV each of those registrations is a scan.
The gauge failed at the very rate of the example above. It would add a second detector, and a call that no real node has been tried with, for the slow bursts alone.

**What stands in the way.** Until its delay has passed, a late puller reads the same bytes whether or not a burst has begun. So it must either end every late stream, or hear from the node in time. At 200 MB/s, the 192 MiB that the shares leave last one second, which is the gauge's age.
An operator can raise `cdc.sink-memory-quota`.

**Polling the busiest shards** was built in `aff00fa0`, and withdrawn in the next commit. While a stream was 3 s late and had a queue, an eighth of its shards went over to polls every 0.4 s, for 10 s each. The node queues nothing for those. These ran side by side, on four busy cores:

| | Today's rule | With polls |
|---|---|---|
| Runs of this page's scenario, at 100 MB/s, that filled the quota | 2 of 2, with 107 shards ended | 0 of 2 |
| Their longest lag, s | 48 | 55 |
| `known/burst-delays-quiet-subscription.yaml`, the quiet one's lag p99 in one run, s | 45 | 68 |

So it is the most promising so far. It was not kept, since it delays quiet subscriptions further, and was never tried where CPU is short or shards are many. Each poll is also a scan on a real TiKV. A burst in the first 3 s of lateness, or on shards that were quiet, is still not seen.
Left to try: poll only the shards that make up most of the bytes, and only if they are few.

**Test.** `feed.TestABurstBehindABacklogLeavesTheNodeRoom` is expected to fail.
