# A panic in one request or stream ends the whole puller

**Found by** a model's review of the design. [A URI](uri-kills-the-puller.md) was one way to cause it, and no other is known.

**Cause.** About 130 places start goroutines. A sink's attempt and a comparison's readers recover, and no gRPC handler does.

**Open.** One interceptor and one way to start goroutines would cover requests, streams and sinks' helpers. But a handler also runs under the locks of the catalog and the feed, some of which are not released by `defer`. Recovering there would turn an exit into a hang, so those must be told apart first. The tests and the history check must then fail on a recovered panic.

**Test.** `TestAPanicEndsOnlyItsRequest`, expected to fail.
