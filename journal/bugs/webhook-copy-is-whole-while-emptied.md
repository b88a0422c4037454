# A webhook's copy counted as whole while a DDL had taken another part's rows

**Found by** an independent model-run test of the connectors. An earlier one had suspected it.

**How it showed.** A table of 100 rows was reorganized while the second of two parts got 503s. By the readers' rule the copy was whole, with 50 rows, for as long as that lasted.

**Cause.** Part 0's `schema` empties the table for every part. Part 1's `clear`, which withdraws its watermark, came only when that part got there.

**Fix.** Part 0 sends its `clear` before the `schema`, and a clear of the whole table if it has no share of it. It then sends no watermark until every part has acknowledged the change. A new owner does not know the last change, so it waits until they have passed its own start. A further rule for receivers, as files have, would have left every existing receiver wrong.

**Cost.** Part 0's watermarks pause while another part is stuck at a DDL. The copy's watermark is the lowest of them, so that loses nothing.

**Tests.** `TestTheLeaderVouchesForNothingUntilTheOthersHavePassedItsSchemaChange` and `TestAClearPrecedesTheSchemaThatEmptiesATable`.
