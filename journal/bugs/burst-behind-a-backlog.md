# A burst that begins behind a backlog can fill a node's memory for feeds

**Found by** reasoning, while [the sudden burst](burst-fills-the-nodes-quota.md) was fixed. No run has shown it.

**How it would show.** A puller is 20 s behind a node that sends it 1 MB/s. The node's writes then jump to 100 MB/s. Five seconds later the node ends the written shards' registrations for every client, and the puller has yet to read the burst's first row. No change is lost.

**Cause.** A puller knows only what it has read. It is safe while the burst's rate times its delay fits what the pullers' shares leave, which is at least 192 MiB.

**Rules that need no estimate.** The only thing that a late reader knows at once is its delay.

| Option | Verdict |
|---|---|
| End any stream whose delay, at the most that a node can write, would fill its share | That is about 0.3 s. An overloaded puller would register every shard again and again |
| A limit on the delay that a puller can afford, such as 30 s | It covers only 6 MB/s |
| Read the socket at once, and queue the bytes on the puller's disk | It is exact when the processors are short, and no help when the link is. It also makes a late change dearer |
| Deregister, and read what is queued | It costs as many registrations as ending the stream |
| Ask the node for its metric of that memory | It is exact, and the most promising. But the answer is all of a node's metrics, as text, which is much for an overloaded puller to ask of 200 nodes each second. It could not be tried on a real TiKV |

**Test.** `feed.TestABurstBehindABacklogLeavesTheNodeRoom` is expected to fail.
