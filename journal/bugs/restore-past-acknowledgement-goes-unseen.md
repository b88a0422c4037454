# A replica did not notice a backup that was as new as its last acknowledgement

**Found by** the model that wrote [the fix for restores](restore-repeats-swap-of-names.md), and reproduced by an independent model-run review.

**How it showed.** The sink applied a DDL after a backup, and acknowledged nothing from the backup until the restore.
If that DDL had made a table which had rows, and the dump was loaded over the replica, the sink stopped until the table was dropped. The manual says that it is made anew.
If it had swapped two names, and `fairfeed` was restored without those tables, they were swapped again under a watermark. A sink that was still running did not notice such a restore either.

**Cause.** The only sign of a restore was progress that was behind the acknowledged position. Here the progress was just as after a crash before that DDL.

**Fix.** The progress has a number, `Step`, which rises before and after each DDL, to no less than its timestamp. The sink commits it at the server, and then stores it in the catalog, as a file sink reserves its markers' numbers.
So no crash of the sink leaves the server behind the catalog, and progress that is behind counts as restored. The number before the DDL covers a sink that dies just after it, and the one after covers a backup that is taken while the DDL waits. Each commit checks the stored number too.
A replica has no place, and at first nor has a file sink that it is moved to, which would have filled 2^58 numbers. So replicas have a key of their own.

One state is left that no record can tell from a crash before the DDL. It takes a backup while the DDL waits, a death between the DDL and the second number, and a restore before any successor has run. If the restore is as the manual says, the worst outcome is a stop that names the table to drop.

**Cost.** Each DDL takes two writes to the catalog and two to the ledger, except before a replica's first commit. So it waits while etcd is away, or over 75% of its quota. If a MySQL that does not sync its commits crashes just before a DDL, that can pass for a restore, and a renamed table is rescanned.
The progress gains a field, which `f4bab5e9` ignores and drops. A backup without it is recognised only by the acknowledgements.

**Test.** `TestRules`, the group "restores", from "they do so too if nothing has been acknowledged since" on, and `TestAReplicasStepsAreNoFileSinksMarkers`. The swap was also played on a real puller and PostgreSQL, where it showed before the fix and not after.
