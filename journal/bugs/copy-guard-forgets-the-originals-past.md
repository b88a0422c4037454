# A copy passed once its original had changed or gone

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** `users` was copied, and then altered or dropped. A change that withheld it sent the copy with no question. `5f0f7990` does too.

**Cause.** Only present tables counted as originals.

**Fix.** So does every version since the position.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose`.
