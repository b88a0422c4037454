# Speaking to TiKV's own gRPC

Our two HTTP/2 clients had met only Go's server and grpcio 1.83. TiKV links the C core 1.44, and a reading of its source showed four things that the stand-in had hidden.
PyPI has grpcio 1.44.0 for Python 3.10, so `internal/tikv/duplex/ccore_*_test.go` now run against that very core, with TiKV's options. They take 17 s. No real TiKV has been tried.

## Pings

We pinged with empty SETTINGS, because [Go's server had hung up on PING frames](noticing.md). That choice suited our tests' server, and TiKV does the opposite: it allows any number of PINGs, and acknowledges settings only with its next write.

| On 1.44, with 16 s of silence | Empty SETTINGS | PING |
|---|---|---|
| A feed | Given up after 15 s | Kept |
| A page, if the server sends no pings of its own | Given up after 15 s | Kept |

**A wrong guess.** The first test of a slow page passed with SETTINGS too, since the server's own ping after 10 s counted as a sign of life. It now runs against a server that sends none.
Pacing still closes the window with SETTINGS. A message that meets the closed window makes the core write, which carries the acknowledgement.

## A reader that pauses

The core resets a connection whose peer's buffer has been full for 3 s. Our window is 1 MiB, and a socket's buffer begins at 128 KiB.

| Option | Outcome |
|---|---|
| Leave it | A reader that paused for 16 s was reset |
| `SO_RCVBUF` | Not built. It is cut to `net.core.rmem_max`, usually 208 KiB, and turns the kernel's own growth off |
| Shrink the window to the buffer | Not built. Every feed would be slower, to save a rare registration |
| Have the heartbeat drain the socket | Not built. It needs a second reader beneath TLS, and does nothing for a stopped process |
| **Raise `SO_RCVLOWAT` to twice the window, and lower it again** | Chosen. Linux grows the buffer to hold the mark, up to `tcp_rmem`, and keeps it. The reader survived 16 s |

Linux before 4.18 does not grow the buffer, nor do other kernels. There a pause still costs the stream, and no row.

## Ending a stream

A send that fails ends the shard's registrations for every client, and before 8.5.2 a cancelled stream was never deregistered. So every stream is half-closed when its context ends, and the node gets half a second to end it.

The first version did so only for reads of history that ended well. Moving it into the one type behind all streams also covered cancels, a dropped backlog and a shutdown, with no duty for callers.
That made `Recv` wait the half second on a frozen node, which would have delayed every failover. A node that is silent or doubted is now hung up on at once.

## Releases that can crash

| Option | Why not |
|---|---|
| Refuse below 8.5.4, and warn below 8.5.7 | 8.5.4 and 8.5.5 can still panic in a catch-up, and nobody reads a warning first |
| Check only at the start | A node may join, or be downgraded |
| A flag that turns the check off | It would also let in the next downgrade |
| **Refuse below 8.5.6, at the start and for every stream; a flag names releases** | Chosen. Vendors ship fixes under old numbers |

A feed asks PD for its node's release before each connection. Open streams and reads of history go by the list that is read every 3 s.
`9.0.0-beta.2` is let in, because that is what builds of TiKV's `master` claim. An early one may lack the fixes.

## The safepoint

PD's `master` logs two warnings for each `GetGCSafePoint`, and a puller may ask 100 times a second. It now tries `GetGCState` first. Our kvproto lacks that call, so three small messages are declared by hand. Their test spells out the bytes, but no PD that has the call was run.

Reading PD's own key in etcd would be as quiet, but a key that moved would read as 0 and hide lost history. Caching the answer is safe only under TiDB's collector, which waits 100 s. So on PD 8.5 the rate is as before.
