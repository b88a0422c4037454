# A search for tables' rows that outlasted the history proved nothing

**Found by** the pullers' logs in runs of `scenarios/extremes/two-million-shards.yaml`.

**How it showed.** Every puller logged `cannot tell which tables have rows`, with `history at … is gone`. The next import would have had every table scanned again.

**Cause.** A puller reads [a row of each table](../proving-imports.md), one at a time, and read the tables' names only afterwards, as of when it began. Among many tables or on a busy store, garbage collection had passed that time, so it threw the rows away.

**Fix.** It reads the names first.

**Test.** `TestWitnessesAreKeptThoughTheirSearchOutlastsTheHistory` in `internal/deliver/imports`.
