# A busy MySQL or MariaDB hid that a table had been emptied

**Found by** an independent model-run review of the tests, which repeated them on busy cores.

**How it showed.** In one run of five, a table that somebody had truncated kept its watermark past the sink's next commit.

**Cause,** inferred and not traced. The sink's look at an idle table had 20 ms, so that a locked one could not hold up the commit. A server that was merely slow passed for locked.

**Fix.** The look has a second. MariaDB is told not to wait for locks, which MySQL cannot be. A look that takes over a second still passes the table over until its next turn.

**Cost.** In MySQL, each idle table that somebody has locked exclusively delays a commit by a second.

**Test.** `TestRules`, "a table that somebody has emptied has none until a rescan". It failed only by chance without the fix.
