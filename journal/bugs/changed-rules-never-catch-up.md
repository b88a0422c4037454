# A consumer that was away for a change of rules and many DDLs got no stream

**Found by** an independent model-run test of [the budget for definitions](definitions-have-no-budget.md), in one run.

**How it showed.** At a puller of 128 MiB, a consumer stopped, a table was added, and a wide table of another database was created and dropped 160 times. The consumer then made no progress in 150 s. Without the change it caught up in 10.

**Cause.** `Compare` needed every DDL from the position to now at once. Its refusal also made that puller's other lagging streams wait a minute, and showed in their statuses.

**Fix.** A follower of the definitions no longer refuses history. When that is too long, it gives those who wait what it has, and then forgets the oldest. So each read gains, and every caller goes in steps, a leg's selection too. One that has gone back for somebody rests once it is well ahead of them.
Rules are traced in both directions, so `Compare`, `Trail` and `Skipped` gather an *excerpt*: only the DDLs of the subscription's own tables, compressed. It is kept for a minute, so a request that timed out goes on where it was.

With 200 definitions of 1,000 columns, that consumer now catches up in 7 s. One that followed the wide table too took 14. Each figure is one run.

**Rejected.** Reading the store again for each pass needs no memory, but a change of rules makes about ten passes, and one read took 5 s.

**Cost.** An excerpt may take a quarter of a large memory limit, and 13 MiB of the smallest. Past that only its own request or stream is refused, and a higher limit is the remedy.

**Tests.** `test.TestChangesAndSeeksPassMoreDDLsThanFit` and `deliver/tables/room_test.go`.
