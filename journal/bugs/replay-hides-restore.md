# A short replay after a restore left a hole

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** A table or folder was restored from a backup 17 s old, and the last 10 s were replayed. A stale row and a deleted one stayed, and the table was called whole.

**Cause.** Any position of an earlier generation was accepted while the new one had acknowledged nothing.

**Fix.** [Receipts](../receipts.md) outlast a seek, lowered to its timestamp. A replay that reaches the backup mends it, and a shorter one stops the sink.

**Test.** `test/sinks.TestNoOperationHidesARestore`, "a replay that is too short" and "a replay from before the backup".
