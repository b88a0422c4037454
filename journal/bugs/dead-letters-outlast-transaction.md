# Dead letters kept a Kafka transaction open until it expired

**Found by** an independent model-run test of the Kafka sink.

**How it showed** With 1,300 refused rows and a slow bucket, the sink failed every 72 s and began again, while it said `delivering`.

**Cause** The writer stopped its own deadline for each dead letter, but the broker's minute ran on. Each row left out also set the state to `delivering`.

**Fix** The writer commits before it puts a row on record, and doing so no longer changes the state. I then went through the sink's other fixed times and sizes. A notice to every partition was one transaction however many there were, and a clear's notice could pass the topic's limit. Both are now cut to fit.

**Test** `TestNoTransactionIsOpenWhileARowIsPutOnRecord`, `TestARowThatIsLeftOutDoesNotHideAFailure`, `TestAWatermarkForManyPartitionsIsCutIntoTransactions` and `TestNoticesAreCutToTheTopicsLimit`.
