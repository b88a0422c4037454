# A narrowing was accepted, and then stopped the stream at a dropped table of the same name

**Found by** an independent model-run test of the fixes of [withholding](../rules-apply-forwards.md). It was never released.

**How it showed.** A consumer lagged behind `DROP`, `CREATE`, and a rename of the column that had been the former table's key. `!legacy`, the new name, was accepted, and the stream stopped. So did a condition, where the former column had another type.

**Cause.** [The dropped table inherits the narrowing](narrowing-misses-a-dropped-namesake.md), but a command was refused only if the rules of that table's own names could not be met.

**Fix.** It is refused for an inherited key or condition too. A key that the command lists by name inherits nothing, so the refusal's remedy works.

**Test.** `view.TestANarrowingThatWouldStopAtADroppedNamesakeIsRefused`. The model has no keys and only one type, so it cannot show this.
