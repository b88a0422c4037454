# A new rule for a name that had just been renamed let its values out

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** While a consumer lagged, `ssn` became `tax_id`. `--columns '!ssn'` was accepted, and the stream then scanned the column under its new name. A table's name did the same. `5f0f7990` has this too.

**Cause.** A name had only to match some version since the position, and new rules went only backward from there.

**Fix.** The command is refused until it also names what that table or column is called now.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose`.
