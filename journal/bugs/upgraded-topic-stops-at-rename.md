# After an upgrade, a topic with `partition=columns` stopped at a rename or at gh-ost

**Found by** an independent model-run test of the upgrade.

**How it showed.** The sink asked for `readers=partitions` at the first new name.

**Cause.** The tables that the last release had hashed by columns outside their keys were let go on, each by its name. Any other name counted as a new choice.

**Fix.** It is the readers who can follow such rows, and not the table. So any table may be hashed as one of the last release's was.

**Test.** `kafka.TestRowsMoveBetweenPartitionsOnlyForReadersThatCanFollow`.
