# Large requests were not counted beside a small call, or when compressed

**Found by** an independent model-run load test.

**How it showed** Forty acknowledgements of 20 MiB on one connection took a puller of 256 MiB to 1,500 MiB if small calls shared the connection, and to 1,200 MiB with gzip. Any token would do.

**Cause** Bytes were charged to the connection as they left the socket, and the whole charge was given back when any one request was complete. gRPC decompressed a request before anything saw its size.

**Fix** A call reads its own request. It takes the length from the message's header, waits for room for all of it, and only then opens the window, which is now 64 KiB. A compressed request, or a JSON body of no stated length, grows by doubling, and each step is promised first. The same loads peak at 94 and 165 MiB.

Three other ways were thought through and dropped. A ledger for each connection leaks whatever a reset stream had sent. Charging in gRPC's buffer pool cannot tell whose a buffer is. Charging a request as it arrives lets several get stuck halfway, each waiting for the others.
Uploads no longer share the budget for sends, where a queue of them had ended other consumers' streams.

It costs a round trip for each MiB of a large request. It also uses three methods of gRPC's server stream that are exported but in no public interface; every test of the port fails if an upgrade removes them.

**Test** `TestRequestsOfAnySizeArriveWhole`, `TestOneCallersUploadsLeaveRoomForAnothers` and `TestAnUploadThatStopsIsEnded` in `internal/front/memory`, and `TestMemoryLimitHoldsAgainstManyLargeRequestsOnOneConnection` in `test`.
