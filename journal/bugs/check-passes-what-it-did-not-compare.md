# `check` passed for time and rows that it had not compared

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** At 30,000 changes a second, a row that was lost 50 s into the minute got `ok`.

**Cause.** A record that outgrows 96 MiB drops the end of its time, and nothing said so. Rows over `--compare` and shards outside the sample passed too.

**Fix.** `snapshots` is `ok` only if all was compared. Otherwise it warns, and lists what was left out and how to prove that. Comparing in rounds would cover any time, but reads the sample twice for each round.

**Tests.** `check.TestTimeThatDidNotFitInMemoryIsNotPassed` and `test/store.TestCheckReadsOnlyPartOfAHugeTable`.
