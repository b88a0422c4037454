# A snapshot could fail for a row that was not too large

**Found by** reading the code, in a model-run test of the core.

**How it showed.** Only in a test. A row of over 64 MiB that was replaced by a small one still ended a rolling snapshot for good.

**Cause.** After a page of one row was refused, the next key that a scan gave was blamed. By then the row could have shrunk or gone, or a split could have copied the verdict to another task. Nor was the key checked against the subscription's ranges.

**Fix.** That key is only a suspect. It is read alone, if it is wanted, and only a refusal of that read is final.

**Test.** `backfill.TestOnlyARowThatIsTooLargeAndWantedEndsASnapshot` and `TestTheRowThatIsTooLargeIsNamedThoughItsShardSplits`.
