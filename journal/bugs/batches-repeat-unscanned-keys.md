# A change of parts during a rolling snapshot made `Batches` apply changes twice

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Two parts became three while their snapshot rolled, with no fault. About 100 of 2,900 changes were stored twice by the same part, with no `Clear` between.

**Cause.** The stream goes back to the acknowledgement, and `Batches` drops what its position covers. No unscanned key counted as covered, since its row might be older than a change that was dropped, and would then replace it.

**Fix.** A position covers the changes of its unscanned keys too. So only the keys that came to the part, or are scanned again, are now left out for that reason.
A rolling snapshot reads no row as of before the last change in place, so the stored changes up to then are dropped (`position.Droppable`).

**What was left** was [fixed later](batches-repeat-after-parts-change-with-no-scan.md). For a key that stayed and still owes its row, a stored change comes again if the row may be older:
when the old stream's position had passed the change of parts before it was fenced, or when the snapshot is exact.
Reading the rows later would cover the first. But a stream that reconnects knows only the edition, and a bound that needs no memory is a minute after it, by which every snapshot would then be delayed.

**Test.** `leg.TestKeysThatStayAndStillOweTheirRowsKeepWhatWasStoredUpToTheChange`.
