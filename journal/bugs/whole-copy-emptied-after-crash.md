# A crash just after a snapshot's first watermark emptied the topic's copy again

**Found by** an independent model-run test of the Kafka sink.

**How it showed** Within one epoch a topic had 500 deletes, a clear, 500 rows, a watermark, and then the deletes and the clear once more.

**Cause** The watermark is committed before its position is acknowledged, so the next owner repeats the clear. A repeat does nothing by versions, but in Kafka it deleted whatever it found.

**Fix** A repeated clear leaves alone the keys that have had their new rows, and writes no notice to a partition that has it. Holding the watermark back until the acknowledgement was the other way. It would have tied watermarks to etcd, and left every restart in the middle of a scan deleting good rows. See [the account of the clear](../kafka-clear.md).

**Test** `TestAClearThatANewProcessRepeatsTakesNothingBack`. `TestAClearThatComesAgainReadsOnlyWhatIsNew` had expected the second delete, and now expects none.
