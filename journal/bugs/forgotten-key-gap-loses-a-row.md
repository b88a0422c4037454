# A gap of one key was forgotten, and its change lost

**Found by** an independent model-run test of the core, minutes after `69121626` brought it. No release has it.

**How it showed.** A key with a doubtful previous value committed late while a peek was not reading. After any other gap, the peek went on and never got that change.

**Cause.** To spare [a hot shard's history](../hot-range-traced.md), such a gap had been [narrowed to its key](../reproductions/gap-of-one-key.patch). Those gaps were forgotten once the log's floor had passed them. But a leg that is attached goes by its cursor, and not by the floor. Ten seeds of the history check with `pessimistic` had passed.

**Fix.** The change was undone, since the old bug was only a delay. A next try must fold each gap that it forgets into its shard's.

**Test.** `feed.TestAGapOutlastsTheLogsFloor`.
