# In files, the write or delete that mends a refused row was refused too

**Found by** an independent model-run test of the file and table sinks.

**How it showed** With `--previous-values`, a good put and a delete became dead letters, and the copy kept both keys' first values.

**Cause** The encoder failed the whole change when only its previous value did not fit.

**Fix** As [for Kafka](previous-value-blocks-the-mend.md). In Parquet the value is null with no mark, since another column would not go with the files that are there.

**Test** `TestEncodings` and `TestFieldsLeaveOutAPreviousValueThatDoesNotFit`. `TestBytesThatDoNotFitAreRefused` had expected the refusal.
