# Statuses hid what a destination had answered

**Found by** a model-run test that was drawn from another change feed's bug reports.

**How it showed** Brokers answered NOT_ENOUGH_REPLICAS over 700 times. The status, the log and `create` said "no answer within 10s".

**Cause** The Kafka client retries such errors by itself, and has no hook for them. Of the same kind, a bucket's refusal of a size lost its text, and a webhook's errors had only the status code.

**Fix** The writer is the Kafka client's logger, and adds the brokers' last error to a timeout. A limit on retries would have returned most errors, but the client ignores it when a batch may have been stored, as after NOT_ENOUGH_REPLICAS_AFTER_APPEND.
A bucket's errors have its status, code and message. A webhook's have the start of the reply to a batch with no rows, since a reply to rows may echo values, which logs must not hold.

**Test** `TestAnErrorThatTheClientRetriesIsNamed`, `TestFilesFitALimitHoweverTheBucketShowsIt` and `TestAReceiversWordsAreShownButNoRowThatTheyEcho`.
