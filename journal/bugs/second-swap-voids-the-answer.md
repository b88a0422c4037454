# After two swaps behind a stop, the answer counts only from the command

**Open.**

**Found by** an independent model-run test of the fixes of withholding.

**How it shows.** A staging table is swapped in under a sent name, which stops the stream. Before the answer it is swapped back, or another comes. After `--add-table` the table is scanned, so a copy is right, but its changes from the stop to the answer never come. The command prints that they are left out.

**Cause.** An answer counts from the stop along the tables that go on with the same rows. The second swap breaks that chain, and the table that it brings has replaced one that was not sent.

**Tried.** Letting any table that takes the name take over the stop sent an excluded table's rows from it (history 300,767,582). The loss used to be silent, and is now printed and in the status.

**Left to try.** Count from the stop for each table that has had the answered name, unless it came from a withheld one.

**Test.** `view.TestAnAnswerCountsFromTheFirstOfTwoSwaps`, which is expected to fail.
