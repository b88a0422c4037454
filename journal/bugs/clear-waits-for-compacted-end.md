# A clear never ended if compaction had removed a partition's last records

**Found by** a model's reading of the sweep. It was shown with kfake's answers replaced, since kfake always keeps the last batch. No real broker was tried.

**How it showed.** The part retried for ever with "a clear is waiting for an open transaction", and delivered nothing.

**Cause.** The reader moves only by the batches that it gets, and none was left below the partition's end.

**Fix.** After an empty answer below the last stable offset, the part produces a record there and aborts it, which gives the reader a batch to reach. Skipping to the end was rejected: an empty answer may have other causes, and rows would then be left undeleted.

**Test.** `kafka.TestAClearEndsThoughCompactionHasRemovedThePartitionsEnd`.
