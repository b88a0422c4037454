# An abandoned request for a timestamp answered another

**Found by** a chance failure of `TestReplicas` on a very busy machine.

**How it showed.** Nine calls to one puller failed within seconds: "asking the placement server for a timestamp: the request was dropped".

**Cause.** If a request's context ends just after it is queued, PD's client library may return it to its pool while it is still in the queue.
The next caller takes that request's answer for its own, and pools it too early in turn. It gets 0. By reading, it could also get a timestamp that was issued before its call.

**Fix.** The library gets a context that never ends, and the caller alone stops waiting. The lock resolver shares the pool, and so goes the same way.

**Cost.** A goroutine for each request.

**Test.** `TestAnAbandonedRequestLeavesItsTimestampToNoOther` in `internal/tikv`.
