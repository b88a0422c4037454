# A reused topic that retention had trimmed stopped the first snapshot

**Found by** a model-run reading of the sinks.

**How it showed.** The snapshot's clear said that retention had dropped rows, though none was the sink's.

**Cause.** A topic that was new to the register might have rows from offset 0, in case an earlier register had been lost.

**Fix.** The sink looks at each partition's last records, and begins at its end unless they are its own.

**Cost.** One short reading for each such topic.

**Test.** `kafka.TestOnlyItsOwnRecordsMustHaveOutlastedRetention` and `TestRowsAreStillFoundOnceTheRegisterIsLost`.
