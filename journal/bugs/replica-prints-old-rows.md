# `replica -print` could print rows from before its start

**Found by** a model's reading of the example, and then shown on real processes.

**How it showed.** The store's clock was 30 s ahead of the puller's, and the placement server paused for 4 s just after a commit. Four times of four, the replica printed the value from before that commit, and succeeded.

**Cause.** It took the present from `now_ts` of a status, which comes from the puller's clock while the placement server is silent.

**Fix.** With `-print` it gives no last watermark. The stream then withholds watermarks up to a timestamp of the store's own, so the first one is at the present. `consume --until now` was safe for that reason.

**Cost.** `-print` waits for the placement server, and the file has no watermark while it catches up.

**Test.** `test.TestReplicaPrintsNothingOlderThanItsStart`. Its first version passed without the fix, since the puller had no later watermark to send than the file's.
