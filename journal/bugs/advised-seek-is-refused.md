# A narrowed subscription cannot seek past more DDLs than fit in memory

**Found by** an independent model-run test of [the budget for definitions](definitions-have-no-budget.md).

**How it shows.** At a puller of 128 MiB, a wide table is created and dropped 160 times while the consumers are away. The status advises a higher limit, or a seek to now with a snapshot. With `--columns` or an exclusion by name, that seek is refused in the same words. Nothing is lost, and the higher limit was not tried.

**Cause.** `retrace` follows the renames that a seek skips, and asks for all of them at once.

**Open.** Treating that history as gone would take one line, and was rejected: a rename that goes untraced can let a withheld table out. Left to try: trace in steps, and keep the lineage after each.

**Test.** `TestANarrowedSubscriptionCanSeekPastMoreDDLsThanFit`, expected to fail.
