# One port for gRPC and HTTP

## Problem

A puller serves streams of hundreds of MiB a second, and also JSON, a page, metrics and profiles. One port
means one address to advertise and one place to protect, so that no profile is left open beside a guarded API.

## Options

One stream of 200 KiB messages over loopback, with sender and receiver in one process whose CPU time is counted.
Three runs of two seconds each, on a 32-core machine that was busy with other work (load average 35).

| Server | MiB/s | CPU-seconds a GiB |
|---|---|---|
| net/http for everything, with gRPC's `ServeHTTP` | 519 to 586 | 4.1 to 4.8 |
| gRPC's own transport with its defaults, on a port of its own | 869 to 1,124 | 2.7 to 2.9 |
| **The port split by each connection's first bytes** | 810 to 1,002 | 2.6 to 2.8 |
| The same, with TLS and a token | 487 to 573 | 4.7 to 5.2 |

## Choice

Split the port: HTTP/2 goes to gRPC's transport and the rest to net/http. Under TLS the server prefers
HTTP/1.1, which browsers and curl offer and gRPC clients do not, so the same split works.
The JSON API is a gRPC client of its own process, which leaves one table of who may call what.

## What was guessed wrong

- Larger write buffers and windows made no clear difference on loopback. gRPC's buffer pool did: it has no size between
  32 KiB and 1 MiB, and zeroes the whole buffer. With a size for each power of two, 40 KiB messages fell from
  5.3 and 7.4 CPU-seconds a GiB to 3.1 and 3.4.
- Gathering status was taken to be cheap. The page takes about 10 ms with 5,000 small subscriptions, but took 0.2 to 1.1 s
  during a cold start at Larkspur's size, and 1.6 s with a subscription of a million ranges.
  So a sample is now reused for five times as long as it took.
- Ten lines of each message in ten seconds was not quiet: losing the whole store wrote 173 lines in 33 s. It is now five a minute.
- Given an authority but no client certificate, the placement client uses plain text without saying so.
  `serve` therefore takes the three store files together or not at all.
