# A sink never committed while the watermark's steady lag held more than its disk

**Found by** an independent model-run test of the clients and connectors. It had been a lead.

**How it showed.** Overlapping transactions kept the watermark 14 s behind, under 4 MB a second, with `--disk-limit 16MiB`. A table's sink stayed in one open transaction, and fell behind without end.

**Cause.** When the disk is full, `Batches` hands over all that waits, and the batch can then end only at or above its newest change. Each overflow raised that end before a checkpoint could reach it.

**Fix.** Once a checkpoint has come too late for the first end, the end stays. Changes above it are dropped if the disk fills again. The batch then ends at a position of that time, and `Next` fails, so that a new stream brings the rest.
In the reproduction the table is now 13 to 30 s behind. It costs a reconnection, and a second read of the dropped changes, for each commit.

Simply starting again was tried first, in the hope that the debt would be paid in steps. It committed nothing, probably since a disk that small has no room for a refill either.

**Second fix.** At first the position was that of the checkpoint which passed the end, lowered. That left out snapshots, as another such test showed, since that checkpoint may count rows that were dropped.
It is now that of the last checkpoint below the end, raised. That counts only rows which were handed over, and the next checkpoint shows that the changes have come. The few rows between the two are read again, as after a crash.
With a watermark 7 s behind, 5 MB a second and a disk of 4 MiB, a file sink wrote no marker for 55 s of a rolling snapshot. It now writes one every 10 s, and the audit of its files finds no fault.

An exact snapshot's time stands still, whatever the lag. Raising it would make the snapshot a rolling one, so one that fills the disk is still written ahead, and committed at its end.

**Test.** `client.TestBatchesEndThoughTheWatermarksSteadyLagHoldsMoreThanTheDisk`, `TestNoPositionIsLoweredAcrossAChangeOfTheSubscription`, `TestBatchesEndUnderASteadyLagDuringASnapshot` and `TestAnExactSnapshotThatFillsTheDiskEndsWhole`.
