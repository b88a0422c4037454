# The recipes' replica exited at every start once its history was gone

**Found by** an independent model-run test of the clients.

**How it showed.** The recipe says that it loads every row again. Five starts in a row ended with `OUT_OF_RANGE`.

**Cause.** It looked for that error only from `Subscribe`. With a stored position it comes from `Next`, since a puller's log may still have what the store has lost.

**Fix.** The replica reloads on `OUT_OF_RANGE` from either, and the manual says that it may come from either.

**Test.** `test.TestReplicaLoadsEveryRowAgainOnceItsHistoryIsGone`.
