# A peek that named a session got positions that could be acknowledged

**Found by** an independent model-run test of streams and holds.

**How it showed.** A `GET` of the events with the consumer's session was opened as that consumer. Its position was acknowledged, and the consumer skipped five rows.

**Cause.** Everything after `Open` knows a peek by its session of 0, and `Open` copied the request's.

**Fix.** A peek's session is ignored. Refusing it was tried first, but would stop programs that send one and only read.

**Test.** `leg.TestAPeekThatNamesASessionIsStillAPeek`.
