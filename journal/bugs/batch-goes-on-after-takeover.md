# A batch was handed out long after a successor had begun

**Found by** an independent model-run test of the clients.

**How it showed.** A consumer that needed 5 ms a row was displaced in a batch of 3,000. It got 2,250 more over 11 s, and wrote an old value over its successor's.

**Cause.** The loop over an event's changes looks at the lease for each row. The loop over a batch's did not.

**Fix.** `Batch.Changes` ends with `ABORTED` once the stream is displaced, and waits while its lease has only lapsed. The first design ended that wait with the context given to `Next`. A sink's context ends at every flush interval, so each move of a lease could have restarted it; the wait now lasts 5 s at least.

**Test.** `test.TestABatchEndsOnceASuccessorHasBegun`.
