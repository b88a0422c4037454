# A consumer that returned across a DDL got only heartbeats

**Found by** an independent model-run test of DDL.

**How it showed.** With default settings, an HTTP consumer was away during a rolling snapshot, two DDLs, 150 MB of writes and a restart. It then got no watermark in 73 s, and the status blamed it.

**Cause.** A piece that was past the DDL waited for the others with a message in hand. Its leg held the stream's one turn to send pages. The piece that was behind needed that turn for its history, and only its progress would have let the first go on.

**Fix.** A piece that is held up for 1.4 s drops its message and ends its leg. It waits with nothing, and then opens another from its own progress, as after a lost connection. That frees whatever the leg had, at any puller. The watermark came after 19 s, of which the scan rate asks for 16.

Two other ways were weighed, and not built:

- Waiting before the next message is taken. A leg gets the turn or the memory before its reader has seen the message, so it would still hold them.
- Letting the message through after a while. What the stream holds back would grow without bound.

**Cost.** A new leg for each piece that waits so long, and the pages that it had read ahead. If the stream has had no memory to remember its changes, that is a `Rewind`. Shorter waits keep the leg, since a busy stream may wait for each resolved timestamp.

**Test.** `merge.TestAPieceThatWaitsForTheOthersKeepsNothingFromThem`.
