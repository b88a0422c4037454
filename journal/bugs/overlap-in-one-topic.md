# Overlapping subscriptions were accepted into one topic, and one's clear deleted the other's rows

**Found by** an independent model-run test of the sinks.

**How it showed** Two sinks followed one prefix into one topic. It was removed from one, and readers lost all 100 rows of the other.

**Cause** The manual asked for separate topics, and nothing checked it. A clear deleted every key of its range.

**Fix** A create, a move or an added key that overlaps another sink at the topic is refused. Pairs that exist already go on, and a removal from one spares what the other follows. Webhooks are not refused, since each request names its subscription. See [the account of the clear](../kafka-clear.md).

**Test** `TestEachKeyOfATopicHasOneOwner` in `test/sinks`, and `TestARemovalSparesTheKeysThatAnotherSinkFollows`.
