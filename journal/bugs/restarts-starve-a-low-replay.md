# Each read of a replay waited four minutes anew

**Found by** an independent model-run test of the core.

**How it showed.** A `low` replay behind a long `high` snapshot had no row after ten minutes, and was never called paced, if its puller restarted twice.

**Cause.** [A replay aged](replay-starves-behind-snapshot.md) from the start of its job, and each restart, move or further repair makes a new job.

**Fix.** Within its first ten minutes it ages from its acceptance, or from its first consumer if that came later. A read that begins after those has its own ten minutes, as before.

**Test.** `leg.TestAReplayAgesFromItsAcceptance`.
