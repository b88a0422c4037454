# `consume --ack` acknowledged rows that were still in a pipe

**Found by** a model's reading of the manual, which admitted it.

**How it showed.** `consume --ack | sleep 4` acknowledged every row that fitted in the pipe, and nobody ever read them.

**Cause.** A row counted as written once the pipe had taken it.

**Fix.** On Linux a checkpoint is acknowledged only once the pipe is empty. If its reader goes first, the rows come again. A parent that reads the output only after `consume --ack` has exited now waits for ever, as it always did with more than 64 KiB.

What the next program has read and not yet handled, no writer can know.

**Test.** `test.TestRowsThatAPipeStillHoldsAreNotAcknowledged`.
