# A sink never committed while the watermark's steady lag held more than its disk

**Found by** an independent model-run test of the clients and connectors. It had been a lead.

**How it showed.** Overlapping transactions kept the watermark 14 s behind, under 4 MB a second, with `--disk-limit 16MiB`. A table's sink stayed in one open transaction, and fell behind without end.

**Cause.** When the disk is full, `Batches` hands over all that waits, and the batch can then end only at or above its newest change. Each overflow raised that end before a checkpoint could reach it.

**Fix.** Once a checkpoint has come too late for the first end, the end stays. Changes above it are dropped if the disk fills again. The batch then ends at a position that is lowered to that end, and `Next` fails, so that a new stream brings the rest.
A position is lowered only between two checkpoints that have watermarks and differ in nothing but their time, with no clear between them. In the reproduction the table is now 13 to 30 s behind. It costs a reconnection, and a second read of the dropped changes, for each commit.

Simply starting again was tried first, in the hope that the debt would be paid in steps. It committed nothing, probably since a disk that small has no room for a refill either.

**Open** while a snapshot lasts, as another such test showed. Nothing is lost, but the sink commits nothing meanwhile. A position from within a snapshot also says which rows have come, and those are among what would be dropped, so it cannot be lowered by its time alone. Nothing was tried for that case.

**Test.** `client.TestBatchesEndThoughTheWatermarksSteadyLagHoldsMoreThanTheDisk` and `TestNoPositionIsLoweredAcrossAChangeOfTheSubscription`. `TestBatchesEndUnderASteadyLagDuringASnapshot` is expected to fail.
