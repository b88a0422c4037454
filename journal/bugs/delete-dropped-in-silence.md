# A delete that PostgreSQL refused was dropped without a word

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** An audit trigger failed with "value too long" for one row. That row stayed in the table under a current watermark, with no error, log line or count.

**Cause** Any error of class 22 on a delete was taken to mean that the column cannot hold the key, so that no such row exists. Reading on showed two more ways to keep a row. With a dead-letter place, a delete that a foreign key refused was left out like a put. And a `BEFORE` trigger that returns null, or a rule, skips a change with no error at all.

**Fix** A delete is excused only if a cast of its key alone fails. Telling that by the error's code was rejected, since a trigger can fail with the same one. Any other refused delete stops the sink, even with a dead-letter place. A statement that affects fewer rows than it was given is followed by a count of what the table now has, so a skipped put is refused and a skipped delete stops the sink. That costs a second look-up when a chunk deletes keys that are absent.

**Test** `TestADeleteIsNeverDropped`, `TestAPutThatATriggerSkipsIsRefusedUnlessItChangesNothing`.
