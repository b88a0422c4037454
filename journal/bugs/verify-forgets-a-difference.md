# `verify` could say equal after it had seen a difference

**Found by** a model-run review of the design.

**How it showed.** Only by reading. It did not show in 25 tries.

**Cause.** The verdict came from the second reading alone. Also, a damaged position passed for a copy that was not whole yet.

**Fix.** The first reading gives the verdict. The second must add up to the same sums, or the error says which side has changed. A damaged position is an error.

**Cost.** None.

**Test.** `verify.TestASecondReadingCannotTakeADifferenceBack` and `TestADamagedPositionIsNotWaitedFor`.
