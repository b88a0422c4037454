# A change of parts sent old rows to a subscription that had asked for none

**Found by** an independent model-run test of the manual's defaults.

**How it showed.** A subscription made with `--snapshot=no` went from two parts to three, and got all 30 rows from before it began.

**Cause.** A change scanned the keys that it added or moved, whatever the subscription had asked for.

**Fix.** The catalog keeps [the keys that take only changes](../whose-copy.md#old-rows), and no change, move or seek scans them unasked.

**Test.** `catalog.TestNoDefaultSendsOldRowsToASubscriptionThatBeganWithoutThem` and `TestWhatCannotGoWithoutOldRowsIsRefused`.
