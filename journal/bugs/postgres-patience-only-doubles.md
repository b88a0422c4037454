# Each stuck connection stopped a PostgreSQL sink for twice as long as the last

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A proxy froze the open connections five times, with healthy delivery in between. The table stood still for 17, 26, 47, 86 and 166 s.

**Cause.** [The patience doubles](pg-stuck-looks-healthy.md) in case the connection was only slow, and nothing ever took that back.

**Fix.** It is taken back by a commit whose watermark is later than the last connection that was given up, or by any commit ten minutes after that, since a snapshot has no watermark.
Any commit at all would not do. Each try may make a small one before the statement that is slow, which would then never get its time.

**Cost.** On a link that is slow for good, a large statement may have to earn its patience again.

**Test.** `postgres.TestAStuckConnectionIsGivenUpAsSoonOnceTheSinkHasCaughtUp`.
