# In a rolling snapshot, `consume --ack -n` printed the same rows again

**Found by** an independent model-run test of the clients.

**How it showed.** Twelve runs of 30 rows printed 186 different ones. Each exited with 0.

**Cause.** To leave out the rows that it had not printed, the command took its last position back to their page's timestamp. An earlier position of the same run had passed that, so the cluster ignored the last as older.

**Fix.** A position never goes below the one before it. That the key is unscanned again is enough. An exact snapshot's positions do not pass its timestamp while rows are left, so it stays exact.

**Test.** `cli.TestALateRowOfARollingSnapshotTakesNoPositionBack`.
