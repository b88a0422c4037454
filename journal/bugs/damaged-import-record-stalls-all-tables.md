# One damaged record of an import stopped every table

**Found by** an independent model-run test of earlier suspects, after a model's review of the design.

**How it showed.** With the last byte cut off a record, no subscription to tables had a watermark, even after a restart. The status blamed the consumer.

**Cause.** Each load failed at that key, and nothing replaced it.

**Fix.** A puller that has a copy stores it again, with a new end. Any other stores a record that concerns every table. A damaged cursor has etcd's history read again. Whatever else keeps the records from being known shows in the status.

**Cost.** A scan of that import's tables, or of all.

**Test.** `imports.TestALostOrDamagedRecordHasItsTablesScannedAgain`.
