# A table that was cleaned and then admitted came with what had been removed

**Found by** an independent model-run test of withholding.

**How it showed.** A copy of a withheld table lost its secret column, and was then added. A consumer that lagged got the earlier inserts.

**Cause.** A name admitted every version of its table since the position.

**Fix.** [Rules apply forwards](../rules-apply-forwards.md): the table appears at the command's time, and is scanned.

**Cost.** Its changes from before the command come as rows of a scan, and not as events.

**Test.** `tables.TestAReplaySendsWhatWasSentThenOrStillIs/cleaned` and `purged`.
