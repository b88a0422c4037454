# One invalid ENUM let MySQL alter a statement's other values

**Found by** an independent model-run test of the replicas.

**How it showed.** An emoji that a column could not hold became `?` under a watermark, because another row of its transaction had an invalid member.

**Cause.** Such a statement needs a lenient SQL mode, and nobody read its warnings.

**Fix.** The sink reads them. It accepts as many about members as it has sent invalid ones, and those about computed values. Any other that would be a strict mode's error undoes the statement and refuses the row. Giving lenient rows a statement of their own would have left their other columns exposed.

**Cost.** Three more round trips for a lenient statement. One with more warnings than the server lists is written again in halves.

**Test.** `test/replicas.TestRules`, "an invalid member excuses no other value".
