# A panic in one request or stream ends the whole puller

**Found by** a model's review of the design. [A URI](uri-kills-the-puller.md) was one way to cause it, and no other is known.

**Cause.** About 130 places start goroutines. A sink's attempt and a comparison's readers recovered, each in its own way, and no gRPC handler did.

**Fix.** `contain.Run` is the one place that recovers. It logs the stack, counts `fairfeed_panics_total`, and returns one fixed `INTERNAL` error, since a panic's value may hold a row's. It covers every gRPC handler, a leg's goroutines, a merge's pieces, the readers of definitions, the Go client's stream, comparisons, and each goroutine of a sink that encodes or sends rows. A stream is not reopened after it, and a sink stops: a retry in place would go on from progress that may be half updated.

**What still exits.** The feed, the log, the scheduler, leases, shared scans and the memory's accounts serve everyone, and many of their locks are not released by `defer`. Recovering there would turn an exit into a hang or a wrong answer. Their own goroutines do not recover. Where a request calls into them, the innermost of our frames that is not in `base` or `model` says whose state the panic struck. A sink's goroutines that only renew a lease, await a sync or an acknowledgement, or find a broker see no rows, and were left alone.

**Rejected.** Exiting if *any* frame is in a shared package: leases and the memory guard wrap every stream, so every panic would exit. A mutex that notices a panic: it works only under `defer`, and the feed's locks are on the path of each change.

**Checks stay as strict.** A test's process does not recover, nor does one with `GOTRACEBACK=crash`. Tests, the history check and `make test-faults` set that for what they start, so a panic fails them as it did before.

**Tests.** `TestAPanicEndsOnlyItsRequest`, `TestAPanicInALegOrAPieceEndsTheStream`, `TestAnErrorIsRetriedAndAPanicStopsOnlyItsPart`, and those of `internal/base/contain`.
