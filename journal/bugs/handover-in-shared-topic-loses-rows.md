# Handing keys from one subscription to another in one topic deleted the new owner's rows

**Found by** an independent model-run test of the Kafka sink.

**How it showed** A prefix was removed from one sink and then added to another. Each of its 100 keys ended on the first sink's tombstone, and both said `delivering`.

**Cause** The first sink read the topic up to the ends that it had noted, and wrote its deletes afterwards. Nothing kept the second from writing in between.

**Fix** A create, a move or an added key waits up to 10 s for another sink's clear of those keys, and is then refused with the remedy. A removal also spares keys that another sink follows or wrote last. The cost is that a handover in a large topic must be repeated. See [the account of the clear](../kafka-clear.md).

**Test** `TestEachKeyOfATopicHasOneOwner` in `test/sinks`, and `TestARemovalDeletesItsPredecessorsRowsAndSparesItsHeirs`.
