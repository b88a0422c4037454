# Reading every node once a tick

## The problem

Doubling the writes added a tenth to the pullers' CPU, but the same load took 1.1, 1.9 and 3.1 cores on one, three and eight pullers. So much was paid for each message, whatever it carried.
A node's packet woke a thread, which read it, found the socket empty and slept again: about 33 µs, 125 times a second for each node. Its rows then waited for the publisher anyway.

## The options

| Design | For | Against |
|---|---|---|
| A longer interval alone | Fewer messages to consumers | Every arrival still wakes a thread. It gave 0.92 of the CPU at 25 ms |
| One loop with its own `epoll`, which runs each node's reader as a coroutine | No empty read, and no scheduler. A prototype gave 0.81 at 10 ms | A reader that waits for memory, for the log or for a rest stops every node. The sockets leave Go's poller, and with it deadlines and the link's sensors |
| **Each node keeps its goroutine, and the kernel is told not to wake it** | The code above the socket is unchanged, TLS included | One empty read for each node and tick |

`SO_RCVLOWAT` makes Linux wake a reader only at 64 KiB, while a read still takes whatever is there. So a flood is read at once, and needs no rule of its own.
The tick wakes a reader by a deadline in the past. One reader for each processor is woken, and each wakes the next when its socket is empty. Another starts every millisecond, so one that is stuck costs the rest no more than that.
The publisher waits for them for at most half a tick.

Waking all at once cost the same. It was not kept, because the governor takes the mean wait for a processor for a shortage of CPU, and hundreds of runnable readers would look like one. That is by reasoning, and was not seen.

A stream with a catch-up under way does not wait for ticks. Its slot would otherwise be held for 20 ms where the store needs 2.

## The numbers

One puller, 16 nodes, 62,500 shards, 50,000 changes a second and 30 subscriptions, all on four cores of a busy machine. Three runs each, in turn.

| | Puller's cores | Consumers' cores | Row latency p99, ms |
|---|---|---|---|
| Before | 0.92, 0.98, 1.01 | 0.97 to 1.15 | 39, 43, 145 |
| Ticks of 10 ms | 0.88, 0.89, 1.02 | 1.05 to 1.19 | 34, 50, 72 |
| 20 ms | 0.51, 0.71, 0.79 | 0.58 to 0.86 | 34, 37, 48 |
| 25 ms | 0.60, 0.60, 0.66 | 0.66 to 0.73 | 42, 43, 44 |
| 25 ms, all readers woken at once | 0.53, 0.62, 0.62 | 0.61 to 0.74 | 40, 42, 45 |
| 25 ms, and raw calls on the consumers' connections | 0.57, 0.61, 0.74 | 0.65 to 0.84 | 42, 45, 49 |

`larkspur.yaml` cut to 34 s, during its scan, on 32 cores. The first run of each row shared its host, and so did the one at 20 ms.

| | Pullers' cores | Consumers' cores | Row latency p99, ms |
|---|---|---|---|
| Before | 7.77, 7.59, 7.56 | 4.5 to 5.1 | 68, 44, 31 |
| 25 ms, beginning with one reader | 6.46, 6.64, 6.62 | 3.7 to 3.9 | 134, 58, 47 |
| 20 ms, beginning with one reader | 6.46 | 4.0 | 75 |

One quiet run at 25 ms that began with a reader for each processor took 6.78 cores, with a latency of 47 ms.
**The tick is 20 ms,** since 25 leaves no margin under the goal of 50.

## Go's monitor thread

An ordinary system call from an idle process wakes the runtime's monitor, which then polls every 20 µs. That was 2.8% of the profile with ticks, and 8% without.
`base/rawconn` makes raw calls instead. It took a fifth off the puller's context switches, from 3,600 a second to 2,800. Its gain in CPU is within the noise of these runs.
gRPC's connections to the store do without it, since gRPC sets `TCP_USER_TIMEOUT` only on a bare socket.

## With pacing

Ticks save wake-ups and not packets, so [pacing](pacing.md) stays. A rest now ends a quarter of a tick before a tick, so paced streams wake together.
The pacer counted reads as packets, which no longer holds. It counts small messages while a stream waits for ticks.

## What was guessed wrong

- Ticks alone, at 10 ms, were expected to give a fifth. With 16 nodes they gave under a tenth. Most of the gain here is the longer interval, and shows in the legs.
- The pacer at first missed the acknowledgements of its settings, which no longer get a read each. With 300 nodes and two pullers the machine then carried 87,000 packets a second, against 75,000 before.
