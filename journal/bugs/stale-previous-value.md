# Previous values could be stale in pessimistic transactions

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** A key went from `first` to `second` to `third`, and the last change had `first` as its previous value. One run of the history check had 49 such rows.

**Cause.** TiKV reads a prewrite's old value as of the transaction's last lock.

**Fix.** The feed [checks it](../previous-values.md), and leaves a gap if it may be wrong.

**Test.** `TestPreviousValueOfAKeyThatWasNeverLocked`, `assembly.TestNoStalePreviousValueIsPassedOn`, and the history check's `pessimistic`.
