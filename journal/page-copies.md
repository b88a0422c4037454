# Copying pages less

## The problem

A puller copied each byte of a page five times beside the kernel's two. The goals were 1.2 GB for each second of its CPU with rows of 1 KB, and 7 million rows of 100 bytes. **Neither has been shown.**

Every figure here is from three cores of a 2.8 GHz Xeon, shared with the store and the consumer, on a machine whose load was 80 to 120 for 32 cores. `9638e84` moved 0.33 GB there, against 0.6 on a calmer day, and one build's runs differ by a fifth.
The roofline is a bare relay between two sockets, which moved 1.30 to 1.52 GB. It lost much less to the load, since its one buffer stays in the processor's cache. Pages cannot: they wait for the safepoint and the consumer.

## The result

The builds ran in turn, with every row checked. Each had its own lab, and `af8908ca` also has [ticks](ticks.md), shared scans and legs in frames.

| For each second of the puller's CPU | `9638e84` | `af8908ca` |
|---|---|---|
| [snapshot-speed.yaml](scenarios/snapshot-speed.yaml), rows of 1 KB | 0.33, 0.33, 0.28 GB; the last did not finish in time | 0.42, 0.43, 0.45 GB |
| The same with 32 shards of 800,000 rows of 100 bytes | 1.9, 1.6, 2.2 million | 2.7, 1.9, 2.9 million |
| The first with `keys_only`, one run | | 3.0 million rows, and live in 3.4 s, against 23 to 26 |
| [tiny-pages.yaml](scenarios/tiny-pages.yaml), less one run with no snapshot: CPU for each page | 309, 357, 260 µs | 186, 268, 194 µs |

The first row's peak memory rose from 0.58–0.66 GB to 0.78–0.89, of a limit of 2 GiB. It was still 0.50 with the new client alone. A profile found 0.33 GB live, nearly all pages, and the rest garbage that the collector had not yet needed.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Rows are encoded straight from gRPC's buffers (`2b01a2ba`) | The puller's CPU for rows of 1 KB | 26.7 s | 24.8, 23.2 s |
| A client of our own, which encodes from the socket's buffer (`212c2651`) | The same | 24.8, 23.2 s | 21.1 s |
| | Tiny pages; the store's CPU is in brackets | 13.9 s (26.0), 13.4 (27.5) | 13.5 s (32.5) |
| Raw socket calls (`ef359ff9`) | Tiny pages | 12.7, 12.9 s | 12.3, 10.7 s |
| A slow, small page waits up to 40 ms for others to share its read of the safepoint, and so its message (`c7b3f230`) | Tiny pages; go-live stayed under 19.8 s | 12.3, 10.7 s | 10.9, 10.6 s |
| | Their consumer | 3.8, 3.4 s | 3.2, 3.0 s |
| Cutting a page first touches the next 32 KiB (`3c6ac463`) | `BenchmarkCutAndDecodeColdRows`, 100 bytes, with the inlined parser below | 63–72 ns | 40–43 ns, and once 72 |
| That, fewer window updates (`e94c6321`), and a first version of `29bf953f`, which updates only the unsent ranges that a page touches | Rows of 1 KB: the puller's CPU over the store's | 1.21, 1.16, 1.14 | 1.13, 1.16, 1.14 |

The last is within the noise, though the unsent ranges fell from 5.4% of a profile to under 1.1. Encoding each request's headers was 1.7% of one for tiny pages, and is now done once.

## The client

`tikv/unary` keeps one connection to each node, whose one goroutine decodes all of its replies. A connection for each page would save a hand-off, and was not built: the window of 1 MiB that keeps pages from filling the network's queues is shared by all of a node's pages, and each connection costs a TLS handshake.
History and other reads stay on gRPC's client, so a node that serves both can have 2 MiB on the wire. Probes moved with the pages, so as to meet whatever holds those up.

## TLS

The stand-in has no TLS, so each side was timed alone, three times.

| The puller's CPU | Plain | TLS |
|---|---|---|
| From the store (`BenchmarkReadPage`): a row of 1 KB | 726–839 ns | 1,186–1,569 ns |
| A row of 100 bytes | 151–168 ns | 233–240 ns |
| A page of 70 rows | 62–65 µs | 77–93 µs |
| All of a snapshot of 3.1 GB for `fairfeed consume`, with TLS only to that | 8.1–8.7 s | 8.4–9.8 s |

Both together would add about 0.8 s to each gigabyte's 2.3.

## What failed

| Idea | Outcome |
|---|---|
| Clearing the page's next bytes, to fetch them sooner | `BenchmarkDecodePage`: 185–204 ns for a row of 1 KB, and 204–276 with it |
| A parser of changes that the compiler inlines | No difference that the runs could show |
| Pages of 512 KiB, to stay in the cache | 1.16–1.18 of the store's CPU, against 1.13–1.16 |
| Writing 256 KiB at a time to a consumer, and not 64 | 1.10. But each of thousands of connections would hold such a buffer |

We had guessed that the copies were the cost. A copy within the cache is cheap: what costs is writing a page to memory and fetching it back.

## What is left

For rows of 1 KB: gRPC's writer and the kernel 27%, reading the socket 9, encoding 13, fetching the page again and packing it 17, the first touch of memory 7, and requests, slots and bookkeeping the rest.
Three copies remain: into the page, into a frame, and into gRPC's buffer. The next step is to keep pages packed and give them to the kernel as they are, which needs a server of our own.
A tiny page is mostly wake-ups: of the receiver, the reader, the slots' broker and the next reader.
