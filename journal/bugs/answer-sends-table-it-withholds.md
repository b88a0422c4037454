# An answer sent the deleted rows of a table that the same command withheld

**Found by** an independent model-run test of the fixes of [withholding](../rules-apply-forwards.md). It was never released.

**How it showed.** A waiting `cards` was exchanged into a sent table, the stream stopped, and its secrets were deleted. One change answered the stop and excluded `cards`. The deletes were sent, with the secrets. A swap did the same. So did a new exclusion, or a create in the past, where the exchange had stopped nothing.

**Cause.** [An answer sends no earlier rows of a withheld table](answer-sends-exchanged-rows.md), but only the former rules were asked which those are.

**Fix.** After an exchange with a table that was not sent, an answer that also narrows anything counts from the command for those rows. After a swap it does if it withholds by any name that the table has had. With no stop, a new rule for a table follows its rows through an exchange: the partition counts from the command, or in a replay from the position that the command found.

**Cost.** Readers of events lack that partition's changes between the stop and the answer, even if the new rule is about something else. The command says so, and the rows come by a scan.

**What is still sent.** Rows that the partition has at the command, once that names its table, as the check for copies demands. And an exchange from before the position has made its rows that table's own, from the position on.

**Test.** `view.TestAnAnswerSendsNoEarlierRowsOfATableThatItWithholds`. The model's answers now exclude tables too.
