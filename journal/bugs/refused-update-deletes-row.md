# A refused update deleted its row

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** An update made a row too large for the topic. It became a dead letter, and readers got a delete.

**Cause.** The update was split, and its delete was committed before the insert was tried.

**Fix.** All of a change's records go in one transaction, which is aborted if any is refused. An insert that must wait for the end of the store's transaction is first tried in an aborted one.

**Cost.** Such an insert, if larger than a batch, is sent twice. A refused change of key leaves the row under its former key [until it is next written](skipped-change-of-key-leaves-former-key.md).

**Test.** `kafka.TestAnUpdateThatOnlyTheBrokersRefuseDeletesNothing`. `TestNoChangeIsRefusedForTheSizeOfItsOldRow` had expected the wrong delete.
