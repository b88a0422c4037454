# A topic that soon drops its tombstones was accepted

**Found by** an independent model-run test of suspected bugs.

**How it showed.** With `delete.retention.ms=1000`, a reader that was away kept a deleted row. By reading, a register without compaction lost its entries unnoticed.

**Cause.** The sink read no setting but the limit on size.

**Fix.** It refuses to begin with a compacted topic that keeps its tombstones for under a day, or with a register that retention trims. It stops at a register that has lost records.
A day is Kafka's default, so a higher bound would refuse most compacted topics. A reader that is away for longer than the setting still misses deletes, and a setting that is lowered later is not noticed.

**Cost.** None.

**Test.** `kafka.TestSettingsThatWouldDropWhatIsNeededAreRefused`.
