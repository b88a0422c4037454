# A replay, or a stream that lagged, left out a permitted column

**Found by** an independent model-run test of withholding, and one of a ledger.

**How it showed.** A column was dropped after the position, and the rules then left out another. The rows in between lacked both, with no word.

**Cause.** Each dropped column was taken for a copy of the withheld one.

**Fix.** [Rules apply forwards](../rules-apply-forwards.md): a dropped column is judged by the names that it had.

**Test.** `view.TestWhatAStreamSendsOfThePast`.
