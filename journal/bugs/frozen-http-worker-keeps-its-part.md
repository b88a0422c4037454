# A worker that reads over HTTP and is frozen keeps its part from the spares

**Found by** reading what [free parts](../free-parts.md) promise beside what the server can see.

**How it shows.** The spares wait for as long as the worker's machine keeps its connection open. The part's lag grows, and the alert for a consumer that does not acknowledge fires. No row is lost.

**Cause.** HTTP/1 has no ping, and the kernel goes on acknowledging for a program that is stopped. On the wire it is the same as a worker that is busy with a row.

**Fixed** for the cases that can be told apart:

| The worker | Before | Now, until the spare's first watermark (one run each) |
|---|---|---|
| Uses gRPC, and is frozen | Dropped after 10 s of silence | 8.9 s, since it is dropped after 8.5 |
| Uses HTTP, and its machine is gone | Dropped when TCP gives up, by default in 15 minutes | 8.8 s |

The server now asks the kernel how long its packets have gone unanswered. `TCP_USER_TIMEOUT` would be one call, but it also ends a connection whose reader has only paused.

**Open** for a frozen program on a live machine. A deadline for acknowledgements was not built: it would give the part of a slow worker to a spare while the first still writes its rows.

Probing was tried on a bare socket. The server fills the worker's window with white space, which JSON allows, and watches whether the window opens again. Each worker had 2,000 rows of 100 bytes before that, on loopback, for 30 s:

| The worker handles | Longest time with no sign of it |
|---|---|
| Nothing, being frozen | 30 s |
| 1 row a second | 30 s |
| 20 | 29 s |
| 100 | 13 s |

The kernel opens a window only once much of it is free, and the worker's own buffers hide more. So a limit of 10 s would displace all four, and three would go on writing old rows over the spare's.
Only a sign of life that the worker sends can tell them apart. Workers that follow the manual of `f4bab5e9` owe none.
It sets no lowest rate of acknowledgements, so a deadline for them would displace a worker that stores its rows once a minute. Ending the stream with code 14 asks for a sign, but a slow worker sees that only after the rows in its buffers. Neither was built.

A deadline that doubles whenever a worker is displaced would let the slow one through in the end, but each miss still has two live workers on one part.
It must also count only from a checkpoint that was sent, or an outage of the store would displace every worker. A puller can see both that and the acknowledgement. A gateway sees only the first, and its puller only the second.

**Why it must stay.** Take two workers whose buffers hold 2,000 rows and then a checkpoint. One is frozen, and the other handles a row a second and will acknowledge there. For half an hour they send the same bytes.
So a rule that frees the first part in 10 s gives the second to a spare while its worker still writes old rows, which turns a stall into a wrong copy. Asking for both a closed window and no acknowledgement changes nothing.

A new worker could promise a sign of life in its request, which would leave the released ones alone. We weighed three, and built none:

| The worker promises | Why not |
|---|---|
| To acknowledge within some seconds | Acknowledgements wait for etcd and for the cluster's write budget. A slow etcd would displace every worker, and each takeover is more writes |
| To make a new call every few seconds | Behind a load balancer it reaches another puller, so each would be passed on to all. The worker must also stop by its own clock when a call fails. That is the Go client's lease, written again in every consumer |
| To resume whenever the server ends its stream, every few seconds | Each time repeats rows and sends the tables again, and a spare may take the part in the gap |

None would free the part of any worker that exists, and each is more work for its author than using gRPC.
The [Python client](../../docs/python.md) and any gRPC worker are replaced in time.

**Tests.** `TestASpareSucceedsAFrozenHTTPWorker` is expected to fail. The two beside it cover the table.
