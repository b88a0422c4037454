# The sink's own writes hid that a replica's table had been emptied

**Found by** an independent model-run test of the replicas, in four ways.

**How it showed.**

- A `DELETE FROM t` that outlasted one commit left 102 of 1,137 rows under a fresh watermark.
- With two parts, a `TRUNCATE` that queued behind part 1 left 20 of 1,000.
- A table that was truncated just before the source dropped a partition had 0 of 2.
- `verify --repair` of a table that the sink had yet to look at exited with 0, and the watermark then went for good.

**Cause.** The sink asked only whether a table had any row. Its own inserts passed for the old rows, and after any delete of its own it forgot what it knew. `verify` went by what the sink had noticed so far.

**Fix.** Before it writes to a table, the sink picks the first and the last row by key as samples. A sample that is gone, and that the sink has not deleted, withholds the watermark.
If one is gone after the sink's deletes, it undoes them for a moment and locks that row, which tells whose doing it was. Each part stores the samples that it has deleted with its commit, so a crash between the parts' commits forgets no others.
If no sample is left, the lead locks the table before the other parts commit. `verify` takes the same look in its own snapshot.

Reasoned about, and not built: counting the rows that each delete matches, which raises false alarms in replays. Locking the samples in every commit would make parts wait for each other. Asking for any row below the highest key fails with random keys.

It is still a sample, and [two races](emptying-slips-past-samples.md) needed another fix.

**Cost.** Up to four queries when a table gets its samples, and three round trips for each chunk of deletes. A chunk that deletes a sample runs its deletes twice. Somebody's delete of just a sample row now withholds the watermark too, and its repair rescans the table.

**Test.** `TestRules`, the group "emptied".
