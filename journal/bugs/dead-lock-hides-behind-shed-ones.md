# A dead client's lock was never cleared while a loader's locks kept being shed

**Found by** an independent model-run test of the core.

**How it showed.** A loader committed 14 MB every two seconds to a small puller. Another client died with one lock in that shard, which then had no watermark and no change until the loader stopped. The status named the loader's transaction.

**Cause.** A shard that sheds its locks remembers only the latest start. That was always too young to report.

**Fix.** It also remembers the earliest start, and raises that to each resolved timestamp, which stands at whichever lock holds the shard. That one stands for the shed locks everywhere.

My first fix only gave the shard's checkpoint to the resolver. The shard then still kept its group, so behind a live transaction it froze other shards' subscriptions too.

**Test.** `feed.TestADeadLockAmongThoseThatWereShedGoesToTheResolver`.
