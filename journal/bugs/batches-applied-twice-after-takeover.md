# With `Batches`, a rolling deploy applied changes twice

**Found by** an independent model-run test of the clients.

**How it showed.** A program that counts rows, and stores each batch with its position, was replaced 30 times as the manual said. It counted 3,228 for 3,132, with no error.

**Cause.** The successor read its position before `Subscribe`, and only `Subscribe` displaces the old consumer, which committed more batches in between. The acknowledged position was read again after a takeover, but a stored one had no such step.

**Fix.** `Options.Load` is a function that reads the position. `Subscribe` calls it again in the successor's turn, and opens the stream again under the same session if the position has moved.
`Batch.After` is the position that a batch follows, so that a consumer which froze before its commit can find out.

A program that still gives `Options.Position` cannot be given the right result. Skipping to where the predecessor stopped is right if they share a database, and loses rows if the successor's is a restored backup; the two look alike.
So a displaced consumer says, as it releases its lease, how far it has taken batches. A successor that began before that gets `FAILED_PRECONDITION` in place of its first batch, and is right once it starts again.
That check is silent if the predecessor stops or crashes between the reading and the takeover. Only `Load` covers that.

**Test.** `test.TestASuccessorReadsItsPositionOnceItsPredecessorHasStopped`, `TestASuccessorThatReadItsPositionTooEarlyIsStopped` and `lease.TestASuccessorHearsHowFarItsOwnPredecessorCame`.

**The reproduction.** The first one gives `Options.Position`, and never starts a successor again. If the last is stopped, it ends with rows missing and none counted twice, and gives no verdict.
With these lines in its consumer, it counts 3,335 for 3,268 on `9d9df55`, and is exact after the fix. From 1 to 12 of the 30 successors were stopped.

```diff
 batch, err := batches.Next(ctx)
+if status.Code(err) == codes.FailedPrecondition {
+	check(syscall.Exec(os.Args[0], os.Args, os.Environ()))
+}
 check(err) // ABORTED: stop at once.
```
