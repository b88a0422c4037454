# A replica does not notice a backup that is as new as its last acknowledgement

**Open.** It is what [the fix for restores](restore-repeats-swap-of-names.md) has left.

**Found by** the model that wrote that fix, and reproduced by an independent model-run review.

**How it shows.** The sink applies a DDL after a backup, and acknowledges nothing from the backup until the restore.
If that DDL made a table which has rows, and the dump is loaded over the replica, the sink stops until the table is dropped. The manual says that it is made anew.
If it swapped two names, and `fairfeed` is restored without those tables, against the manual, they are swapped again under a watermark.

**Cause.** The only sign of a restore is progress that is behind the acknowledged position. Here the progress is just as after a crash before that DDL.

**No fix was built.** Doubting every rename after a restart would rescan sound tables. Acknowledging before each DDL would leave a backup that is taken between the two. The other page has the marks that were considered.

**Expected failures.** `TestRules`, "they do so too if nothing has been acknowledged since" and "a swap that was never acknowledged is not repeated under a watermark".
