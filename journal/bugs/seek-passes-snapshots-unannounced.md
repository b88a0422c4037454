# A snapshot that a seek had passed was not announced as queued

**Found by** a model's reading of the scheduler, while it traced [the history check's seed 70024](small-pullers-slow-snapshots.md).

**How it showed.** In a test of the statuses, two snapshots needed 400 s each, and the older subscription was sought. It was said to be queued behind the younger, although the scheduler serves it first.
The younger was forecast as if it were alone. It would have waited past its ten minutes with no pacing announced.

**Cause.** There were two orders. The scheduler went by the subscription's creation, and forecasts by its last seek or change.

**Fix.** Both take the order from `Subscription.Ticket`. It is the scheduler's, since ordering by the seek had [let history outlive every snapshot](../checks.md#snapshots-that-outlast-history).

**Test.** `admin.TestASnapshotThatASeekPassesIsToldSo`.
