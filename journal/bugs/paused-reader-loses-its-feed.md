# A reader that paused for seconds lost its feed

**Found by** a model's reading of TiKV's source, and then shown on gRPC's C core.

**How it showed.** The server reset the connection, so all of the node's shards would be registered again.

**Cause.** The socket's buffer was smaller than the stream's window, and the server allows a full one 3 s.

**Fix.** The buffer is grown to hold twice the window. [The options](../real-transport.md).

**Test.** `duplex.TestCCoreAReaderThatPausesKeepsItsFeed`.
