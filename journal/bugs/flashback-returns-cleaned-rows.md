# A flashback brought back the rows that were deleted before a table was admitted

**Found by** an independent model-run test of withholding.

**How it showed.** A copy of an excluded table was cleaned, admitted and altered. `FLASHBACK CLUSTER` went back to before the cleaning, and the secrets were sent.

**Cause.** A flashback stopped a stream only for other ids or a regained column. The oracle took rows that a flashback undeletes for SQL's writes.

**Fix.** The list notes when a change has sent more of a table. A flashback that undoes a DDL of such a table stops the stream, even if the change removed the last rule, which the first fix missed, and the second for a table that had been dropped or renamed. The note goes at the first command after the GC safepoint has passed it.

**What cannot be known.** A flashback that undoes no DDL of the table shows only as writes. Nor does anything show what a table was cleaned of before `create`. The manual has both.

**Tried.** A stop at every flashback is less code, but would have each table of a subscription named.

**Tests.** `view.TestAFlashbackStopsAtATableThatAChangeHasAdmitted` and the model.
