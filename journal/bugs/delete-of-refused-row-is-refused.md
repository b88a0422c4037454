# The delete of a refused row was refused too

**Found by** an independent model-run test of files and webhooks.

**How it showed.** A table's row grew past a receiver's or a bucket's limit, and was then deleted. The delete became a dead letter, and the copy kept the row.

**Cause.** A refused change is tried again without its previous value. But that is a table's deleted row, which was written whole all the same.

**Fix.** The second try has only the key's columns, as in Kafka.

**Cost.** None.

**Test.** `webhook.TestTheDeleteOfARowThatIsTooLargeComesWithItsKey`.
