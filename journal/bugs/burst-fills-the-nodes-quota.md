# A sudden burst that slows every puller can fill a node's memory for feeds

**Found by** an independent model-run test.

**How it showed.** In `scenarios/store/slow-pullers.yaml`, all five links were cut to 16 Mbit/s, and then the writes rose from 50 to 3,000 a second. That is ten times what the links carry.
The node ended the registrations of all 200 shards, for every client, in two runs of five. All shared their cores with other work. No change was lost, and the pullers caught up.

**Cause.** TiKV does not say what it has queued, so a puller [estimates that](../../docs/internals/feed.md#a-slow-puller) from what it has read. It believes a new rate only after 0.3 to 0.4 s of the stream, which then takes it ten times as long to read.
Rows of the second copies that it has given up are still in the queue, and were then left out of its rate; they now count. Which of the two decided those runs was not traced.

**Tried.** Three of the five runs also judged each new stream by the sudden rate of the last. One of them failed, so that was not kept.

**Open.** A puller that is far behind, and has not yet read enough to know its rate, could end its stream by age alone. That would also end those of pullers that wake from a pause.

**Tests.** `feed.TestPullersThatReadATwentiethOfABurstLeaveTheNodeRoom` is expected to fail.
