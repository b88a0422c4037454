# A consumer that was taken over was told to subscribe again, if the parts had changed since

**Found by** an independent model-run test of [the fix that names why a session has ended](aborted-names-no-cause.md).

**How it showed.** A consumer was away while another took over and the parts were changed. It was then told of the change alone. By the manual it subscribed again, and so displaced its successor. Nothing was lost.

**Cause.** The error named the widest change since the session began, and not the first. A seek or an import hid a takeover in the same way.

**Fix.** Each such change records the sessions that it ends. A lower one of that time had been taken over. Fences carry the record, so a lease ends with the same words.
One mark for each part, of the last session that was taken over, was rejected. It would have stopped a consumer that had rightly subscribed again, when a late answer for its old session came.

**Cost.** Up to about 120 bytes in the head of a subscription that has had such changes, and 4 more for each part. Since each takeover rewrites that, only the last four are kept.

**Open** for a consumer that is away for more, or until after a delete or a loss of etcd and an import. It is still told to subscribe again, and so displaces its successor. Nothing is lost.
No further fix was tried. A longer record would only move the limit, and an export has none.

**Test.** `catalog.TestATakeoverIsNamedWhateverHasFollowedIt`. `TestATakeoverIsNamedThoughItsRecordIsGone` is expected to fail.
