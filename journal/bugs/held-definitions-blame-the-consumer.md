# Held definitions were blamed on the consumer

**Found by** an independent model-run test of the core.

**How it showed.** An open transaction held the shard of TiDB's definitions for 40 s. Every subscription to tables showed a sent lag of 0.1 s, and blamed its healthy consumer or sink.

**Cause.** Statuses left out the leg of schemas. The other legs counted as sent what their stream was holding back for it.

**Fix.** Pullers report that leg too. Where it is well behind, the others count as having come only that far, and the status says what it waits for.
A first fix only added a sentence, from the answering puller's own definitions. The false blame stayed beside it.

**Cost.** None. The resolved lag and `shards` still cover only the subscription's own shards.

**Test.** `TestAStatusSaysWhenTheDefinitionsAreHeldUp` in `test/tables`.
