# A stream that every puller refused was retried in silence

**Found by** an independent model-run test of upgrades and operations, as half of [the narrowed sink that never started](narrowed-sink-never-starts-with-tokens.md).

**How it showed.** The sink said `starting` for good, with no error in its status or the log, and `SinkFailing` did not fire.

**Cause.** Three things hid it. The client retried a stream through a puller without a word. The sink watched only its unary calls, which all succeeded. And the alert left out every part that was starting.

**Fix.** The client gives a heartbeat with the puller's error. The sink times its streams of rows apart from its calls, and counts every error that the client retries. The alert counts a starting part until it has its stream.
Counting every starting part was rejected: a snapshot may wait its turn for minutes, and that would page somebody.

The peer token may also subscribe only to a subscription that has a sink, which is all that sinks and `verify` need.

**Cost.** A mutex for each message that a sink receives.

**Test.** `client.TestAStreamThatNoPullerMergesSaysWhy`, `sink.TestRefusedStreamsAreReportedWhileOtherCallsSucceed`, `starting_sink_test.yml` in `monitor.TestAlertRules`, and `test.TestThePeerTokenSubscribesOnlyForSinks`.
