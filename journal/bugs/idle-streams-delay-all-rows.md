# Idle streams of tables delayed every stream's rows

**Found by** an independent model-run test of zones and cuts.

**How it showed.** Beside 2,500 streams of a table that nobody wrote, another subscription's rows took 220 ms where they had taken 16.

**Cause.** Each round of [reading ahead](../reading-ahead.md) sent every stream a message, so rounds were made rarer by 200 µs for each stream.

**Fix.** A stream that gets rows asks to be told up to 200 ms past its newest, on its leg of schemas. Only the streams that have asked get messages, and only they make rounds rarer.

**Cost.** The first row after a lull waits one more round trip. A busy stream sends ten small requests a second.

**Tests.** `tables.TestOnlyStreamsWithRowsWaitingAreToldOfRoundsAndSlowThem` and `pipeline.TestOnlyAStreamWithRowsAsksToBeToldThatItsTablesAreUnchanged`.
