# A change to or from `high` stalled every reader of those shards, or did nothing

**Found by** an independent model-run test of the feed's second stream.

**How it showed.** A snapshot was created with `--priority high` over 30,000 shards on three nodes. The standing subscriptions' lag p99 was 15 s, where it was 0.2 s without the flag. And `update --priority high`, the remedy for a full feed, left the lag at 25 s.

**Causes.** Four leaves of live registrations were ended every tick, whether or not the earlier ones were live again, so they all queued for slots. And the catalog signalled no change of priority, so nothing moved until some other change.

**Fix.** Only 16 shards of a node are between streams at a time. A change of priority is signalled. The two lags are now 0.5 and 2.3 s.

**Cost.** At most 160 shards of a node change over in a second.

**Tests.** `feed.TestShardsChangeStreamsNoFasterThanTheyGoLiveAgain` and `catalog.TestWatchSignalsWhatChanged`.
