# A table's topic did not tell of a skipped row

**Found by** an independent model-run review of the promises. `f4bab5e9` said that a notice lists a skipped key in `left_out`. The manual had since excepted tables' topics, and the product had not been changed.

**How it showed.** After `pass`, or with dead letters, a topic with `watermarks=true` got later watermarks and nothing about the row. Only the operator knew that the copy lacked it. [Other destinations said so](left-out-row-reads-as-whole.md).

**Cause.** Such a topic has only TiCDC's kinds of record, and none of those names a key that is missing.

**Fix.** The table's entry in the register lists the change, from before it is acknowledged until its row is written or cleared. Meanwhile each watermark in that topic has the header `left_out`. The list is bounded, and says when there are others.
Reasoned about, and not built: one record at the skip, as for raw keys, would need a watermark to repeat, and during a snapshot there is none. Compaction could also take it from a later reader.

**Not covered.** Rows that were skipped before the upgrade, or without `watermarks`. Nor is a skipped delete of [a row from before the topic](topics-readers-keep-unknown-rows.md), whose entry goes with its table.

**Cost,** not timed. A look-up for each row, and a pass over the register's entries for each watermark.

**Test.** `kafka.TestATablesTopicSaysWhatItsWatermarkLeavesOut`.
