# A compressed message stopped counting before it was read

**Found by** a model's reading of gRPC's code, in the search for other uncounted copies.

**How it showed** In a test, a reader that asked for gzip and never read held none of the budget for sends. Each such reader would keep a whole row that does not compress.

**Cause** The budget comes back when gRPC frees the message. With compression it does that at once, and queues a copy of its own.

**Fix** The port compresses a stream's large messages itself, and hands gRPC the pieces. The method for that cannot be named by an interface, so it is called by reflection.
Keeping the charge until the stream's next send was considered, but a healthy stream that had gone quiet would have looked stalled.

**Test** `TestACompressedMessageCountsUntilItIsRead`.
