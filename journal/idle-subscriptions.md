# Idle subscriptions

Beside 1,550 idle subscriptions on 56 nodes, a stream of 50 MB/s that the puller merged fell behind by nearly a second each second. A Go consumer of the same keys stayed fresh.
`scenarios/cases/gateway-beside-many-subscriptions.yaml` shows it.

## Why

A leg's resolved timestamp is its slowest shard's. With a shard on every node, each node's round moves it, so an idle leg sent about 50 messages a second. That filled the puller's two cores.

A trace of one second had about a thousand of gRPC's writers in Go's global run queue, since each yields before it flushes a small message. The merged stream spent 85% of that second waiting for its own connection's writer.
gRPC lets a stream have only one large message outstanding, so its rate is a message for each turn of that writer.

## What was tried

1. **A watch rests between marks,** for half a millisecond for each watch that has no changes, up to 750 ms. A change wakes it at once, and takes the latest mark along. Thirty subscriptions do not notice.
2. **All legs share a limit on small messages,** 2,500 a second for each core. A leg earns a message with each 8 KiB that it sends, so a busy one never waits.

The second came from asking what else is of this kind. "Trickling" below is the same scenario with 30,000 changes a second spread over the small subscriptions.
The figures are the worst lag p99 of each run, on eight or nine cores that other work shared.

| | Idle | Trickling |
|---|---|---|
| Neither | Over 22 s. The run passed its wall limit | |
| Rests | 3.8 s, 3.5 s | 26.7 s |
| The limit | 4.8 s | 26.4 s |
| **Both** | 2.8 s, 2.0 s | 4.8 s, **24.4 s** |

Both were kept. The price is up to 750 ms of lag for an idle subscription on a puller that has 1,500 of them.

## What is left

Trickling still fails when the puller's cores are short: [the open bug](bugs/merged-stream-starves-first.md).
One guess was the consumer's HTTP/2 window, which gRPC grows only while the bandwidth rises. With windows of 16 MiB, trickling had 6.2 s with both changes and 26.3 s with neither, so that is at most a part of it.
The cure is probably fewer writers and larger messages, which is a redesign of the send path.
