# A late snapshot blamed its rate limit or its consumer, or nothing

**Found by** reading the statuses of the history check's [slow seeds](small-pullers-slow-snapshots.md), and of [the one that hung](lost-catch-up-after-refusals.md).

| It said | It waited for | Cause |
|---|---|---|
| "its own rate limit of 270 rows a second", with 0 rows after 20 s | Scan slots | The limit was named whenever it would take longer than the forecast, which was far too low |
| "its consumer to acknowledge the last of the snapshot", or "the sink to make the snapshot durable" | A shard, or slots for old changes | Those wait for a watermark, but only a running subscription said what holds that |
| "the store: 0 shards are being scanned, and 0 are queued" | A shard | The same. A rolling snapshot's pages wait for its changes |

**Fix.** A scan that has had under half of the rows that its limit allows gives its legs' reason, which is the limit if they do wait for that.
A snapshot whose changes are over 5 s late adds what holds them, once its rows are sent. A rolling one names a shard that is so late at any time.

**Tests.** `admin.TestARateLimitIsNotBlamedForAScanThatIsFarBelowIt` and `admin.TestASnapshotThatWaitsForItsChangesSaysWhatHoldsThem`.
