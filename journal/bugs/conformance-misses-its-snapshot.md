# The conformance test could miss the middle of a snapshot

**Found by** the test itself, on a loaded machine.

**How it showed.** It gave up waiting for a sink to be part-way through its snapshot, which had already ended.

**Cause.** Each snapshot takes 40 s, and the test first waits for seven sinks to spread over three processes. That can take longer.

**Fix.** After its first third, a snapshot is slowed to a row a second until the kill. An idle machine gets to the kill before that.

**Test.** `TestConformance` in `test/sinks`. It passed with a delay of 50 s put before that wait.
