# A busy receiver got ever smaller batches

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** A receiver with two workers answered 503 when both were busy. It got half the rows a second that it had got before, in more requests.

**Cause.** [An earlier fix](webhook-outgrows-receivers-own-timeout.md) took any two failures, and an empty batch that passed, for a batch that is too long.

**Fix.** The batch must also have failed for two seconds in which no lane's rows were accepted. Judging by how long the failed request took was rejected, since a proxy can refuse a large body at once.

**Test.** `webhook.TestABusyReceiverKeepsItsBatchSize`.
