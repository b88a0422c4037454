# Compressing a stream

## The problem

On separate machines a puller's link runs out before its cores. The lab's values are random bytes, so no scenario could show what compression would give.

## Measured

`BenchmarkCompression` packs messages of made-up orders in TiDB's row format, about 245 bytes each: numbers, times, names, an address, a random token and a little JSON.
Real tables differ, and none was at hand. Each compressor went through gRPC's registry, on one core of a busy machine, once. The others are in the commit "Compare five compressors on rows like TiDB's".

| Compressor | Ratio, for messages of 4, 120 and 1,200 rows | Packing 120 rows, MB/s | Unpacking |
|---|---|---|---|
| gRPC's gzip, default level | 1.49, 2.40, 2.53 | 34 | 106 |
| **gRPC's gzip, fastest level** | 1.39, 2.21, 2.28 | 71 | 148 |
| klauspost's gzip, fastest | 1.46, 2.20, 2.28 | 194 | 182 |
| zstd, fastest | 1.51, 2.31, 2.42 | 234 | 1,087 |
| s2 | 1.33, 1.80, 1.87 | 847 | 2,296 |

Sending a byte costs a puller about 1.7 ns, all told: 11% of Larkspur's six cores, for 400 MB/s. Packing it costs 14 ns with gzip, 4.3 with zstd and 1.2 with s2.
Legs cut their own keys out of a block, so no two can share the work. Larkspur's streams would take 1.7 more cores with zstd, and 0.5 with s2.

## The choice

No stream is compressed unless its consumer asks, and the one compressor is gzip, which every gRPC library has.
It gains on a link that gives one leg less than about 70 MB/s, where it carries up to 2.2 times the rows. That follows from the table, and was not run on a limited link.

gzip turned out to be served already, because a dependency registers it, at the default level. It is now registered on purpose, at the fastest.
zstd and s2 would serve only the Go client, and need an adapter of our own. They are the next step if a user's link is short and their cores are not.

A compressed request is charged to the memory guard by its size on the wire until it has been unpacked, which is bounded only by the limit on one request.
