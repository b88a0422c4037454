# Second copies counted as first ones

**Found by** an independent model-run test of the feed.

**How it showed.** With a consumer, 1,200 shards and their second copies were reported as 2,000 and 400. The second copies also recovered as urgently as shards that streams waited for.

**Cause.** A reader promoted its whole span. That of a joined leg covers the other pullers' slices between its own.

**Fix.** It promotes only its span within each slice that it reads.

**Cost.** None.

**Test.** `TestAStandbyBetweenAReadersSlicesStaysOne` in `internal/capture/feed`.
