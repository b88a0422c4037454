# An idle file sink replayed a withheld table's past

**Found by** an independent model-run test of withholding.

**How it showed.** A file sink resumed at its last marker, which was older than its position, and wrote the earlier rows of a table that had just been admitted.

**Cause.** The time before the position was read under the new rules.

**Fix.** [Rules apply forwards](../rules-apply-forwards.md): the list of that time answers for it.

**Test.** The model's restored consumers, and `view.TestWhatAStreamSendsOfThePast`.
