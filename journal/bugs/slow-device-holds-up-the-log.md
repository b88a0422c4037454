# A device that was behind held up the log's new changes

**Found by** [a trace of full-size runs of `hot-range`](../hot-range-traced.md).

**How it showed.** With 12 to 17 GB of dirty pages, streams that did not read the hot range lagged up to 54 s.

**Cause.** Nothing bounded what waited for the device if a snapshot had reserved it or a reader awaited it, or if it was a refill's or an annex's. And the goroutine that writes the log also removed its files, which took 0.3 s in good runs and 5 s in bad ones.

**Fix.** Files are removed beside the writes. Once 1 GiB is overdue a reservation keeps nothing, and at 2 GiB nor does a reader. Refills and annexes wait for their own overdue files.

**Cost.** A reader that is over 5 s behind, on a device that is 2 GiB behind, now reads the store. Before, it kept its log until the kernel held up every writer.

**Tests.** `changelog.TestASlowRemovalOfAFileCostsTheLogNoNewChanges`, `TestADeviceThatIsBehindIsSparedWhatASnapshotHasReservedAndRead`, the last case of `TestADeviceThatIsBehindIsSparedTheLargestSlicesThatNobodyAwaits`, and `refill.TestARefillWaitsForADeviceThatIsBehind`. That one first failed by chance, since it assumed when the refill's first file is made. An annex's wait has no test of its own.
