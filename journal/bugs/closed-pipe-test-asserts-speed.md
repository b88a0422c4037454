# A test of `consume` allowed its snapshot no wait

**Found by** the project's own `TestOnlyWrittenRowsAreAcknowledged`, once, on a machine with a load of 200.

**How it showed.** `consume` into a closed pipe must print nothing on standard error. It printed "Waiting for its rate to recover from giving way to established subscriptions".

**Cause.** That note is true, and documented: the snapshot had given way. To forbid it asserted a speed.

**Fix.** The test leaves out the lines that begin with "Waiting for". Any other line, and any exit status but 0, still fails it.

**Test.** The same.
