# A table's topic does not tell of a skipped row

**Found by** an independent model-run review of the promises. `f4bab5e9` said that a notice lists a skipped key in `left_out`. The manual has since excepted tables' topics, and the product was not changed.

**How it shows.** After `pass`, or with dead letters, a topic with `watermarks=true` gets later watermarks and nothing about the row. Only the operator knows that the copy lacks it. [Other destinations say so](left-out-row-reads-as-whole.md).

**Cause.** Such a topic has only TiCDC's kinds of record, and none of those names a key that is missing.

**Left to try.** Nothing has been built. A header on a watermark would disturb no reader. To write one at once, as for raw keys, takes a watermark to repeat, and during a snapshot or after a restart the writer has none. To wait for the next, the register must keep the keys through a crash.

**Test.** `kafka.TestATablesTopicSaysWhatItsWatermarkLeavesOut` is expected to fail.
