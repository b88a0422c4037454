# A replica misses an emptying if the sink writes both sample rows meanwhile

**Open.** It is what [the fix with samples](emptied-replica-hides-behind-sinks-writes.md) has left.

**Found by** the model that wrote that fix, and reproduced by an independent model-run review.

**How it shows.** Somebody runs `DELETE FROM t` at the replica, while the source updates the table's first and last rows. The sink waits for the delete, and writes both again. The table has 2 rows of 3 under a fresh watermark, in MySQL, MariaDB and PostgreSQL. `verify` finds it.

**Cause.** The sink looks for its samples with no lock, so it still sees them while the delete is open. Its upserts then put them back.

**No fix was built.** Locking the samples in every commit would make the parts wait for each other. Locking only those that a part is about to write would not, but a sample is stored as SQL, which the sink cannot compare with a change's key.
That would also leave the `DELETE` during which the sink must pick both samples anew, which no test shows.

**Expected failure.** `TestRules`, "a delete that the sink's update of both samples waits for".
