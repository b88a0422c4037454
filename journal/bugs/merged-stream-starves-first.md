# A heavy stream that the puller merges is the first to fall behind

**Open.** When thousands of small, busy subscriptions fill a puller's CPU, a heavy plain gRPC stream falls behind without bound, while Go consumers of the same keys stay fresh.
The status says that the puller is over capacity.

The scenario below has 1,550 small subscriptions beside a stream of 50 MB/s. These are its runs; the second and third rows came first, when it gave the puller two cores, and so did not show the bug on an idle machine.

| Machine | Puller's cores | Small changes a second | Plain stream's lag p99 | Go consumer's |
|---|---|---|---|---|
| 32 idle cores | One | 30,000 | **7.1 s,** and rising | 2.6 s |
| The same | Two, of which it used 1.3 and 1.6 | 30,000 and 200,000 | Under 1.5 and 1.6 s | 1.1 and 1.2 s |
| Four busy cores | Two, of which it got one | 30,000 and 60,000 | **5.2** and **25.7 s** | 1.6 and **9.5 s** |
| 32 idle cores | One | 200,000 | Invalid: it passed its wall limit | |

So it takes a puller whose live work does not fit: this load used 1.3 cores where it had them. No valid run had a wrong row.

Each of the stream's messages waits for its connection's writer, and that for every other goroutine. [Idle subscriptions](../idle-subscriptions.md) has the trace, and what was tried.

[Crowding](../crowding.md) shows no clear gain here. In alternate runs of 28 s on eight cores, the p99 was 4.9 and 3.2 s without it, and 3.3 and 4.3 s with it. Neither build fell behind without bound in those.

**Tried: small messages take turns.** In a trace of the run of 25.7 s, 57% of all waiting for a processor was gRPC's writers, which yield before they flush a small message. The merged stream spent 1.9 s of 3 in its sends.
So we let only four small messages of a crowded puller pass through Go's run queue at a time, each waiting at most a second. With one core, the plain stream then had **6.4 s** in place of 7.1, and the small subscriptions up to 4.8 s in place of 2.8.
With 200,000 changes both heavy streams stood still, at **26 and 25 s.** That only moved the lag, and was dropped.

**With priorities.** On one core of its own the plain stream had a p99 of 12 and 20 s in two runs, and the Go consumer 2.3 and 3.2 s. Given `--priority high`, it [stayed under 3.9 s](../those-behind.md#priorities), and the others took the lag.
Among equals it still loses first. Left to try: larger messages for a plain stream that is behind, since it sends about one in each pass of the run queue.

**Scenario.** `scenarios/known/merged-stream-starves-first.yaml`. No small test can show this, since it comes of the order in which Go runs goroutines on full processors.
