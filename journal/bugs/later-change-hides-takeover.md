# A consumer that was taken over was told to subscribe again, if the parts had changed since

**Found by** an independent model-run test of [the fix that names why a session has ended](aborted-names-no-cause.md).

**How it showed.** A consumer was away while another took over and the parts were changed. It was then told of the change alone. By the manual it subscribed again, and so displaced its successor. Nothing was lost.

**Cause.** The error named the widest change since the session began, and not the first. A seek or an import hid a takeover in the same way.

**Fix.** Each such change records the sessions that it ends. A lower one of that time had been taken over. Fences carry the record, so a lease ends with the same words.
One mark for each part, of the last session that was taken over, was rejected. It would have stopped a consumer that had rightly subscribed again, when a late answer for its old session came.

At first only the last four records were kept, and none outlasted a delete. Now the older ones are merged into such a mark, which is safe there: a late answer would have to come four changes after its consumer had subscribed again.
A part that had no consumer in between sets no mark, so one that was merely away is still told to subscribe again. A tombstone carries the records to an import, and so does the export.

**Cost.** Up to about 160 bytes in the head of a subscription that has had such changes, and 6 or more for each part.

An import that finds no tombstone, after a loss of etcd or over a day after a delete, knows of no takeover since the export. There every earlier session of a part counts as taken over once a later one has acknowledged.
A consumer that has come so far no longer asks about its old session, so whoever asks is another. That needs no write.

**That left** such a consumer that wakes before its successor has acknowledged anything since the import. It is told to subscribe again, and so displaces its successor. Nothing is lost.
Nothing that is left tells that from a history with no takeover, where that answer is right. The ledger could, if every takeover wrote to it, but then no consumer could start while PD is away.

**Tried.** After each takeover a background write put the part's session in the ledger, and an import with no tombstone made a mark of it. The open case then passed.
`TestManyNamesAreClaimedInFewTransactionsAndNoneIsForgotten` failed, with 271 transactions, since that import read the ledger for each name. `TestAForgottenTakeoverIsNamedOnceTheSuccessorHasAcknowledged` did too, but only since the takeover was named sooner.
It was not kept. Every start of a consumer becomes a write to PD and to every puller's disk, outside the budget for writes, and nothing removed those records. A crash or an absent PD still loses the write.

**Second fix.** The heartbeat that already follows each takeover copies the sessions to a record of the ledger, in batches, and only for a part that has had a second consumer. A delete does so too.
The record is released from the start, so it is removed as released claims are. An import, or a restored catalog, takes it from the mirror, with no read.
The sessions of each part count by themselves, so the records are compared part by part. A first draft compared the highest, and would have missed a takeover in a quieter part.

No consumer waited for that write, which left a loss of etcd within the second before it.

**Third fix.** Two rules.

1. A takeover is in the ledger, and on the puller's disk, before it is granted. Consumers that start together share a write. If the ledger is away, or takes over half a second, the consumer starts anyway.
2. So no import can be sure that it knows every takeover. Once a part has had a consumer since an import, every session from before it is told `taken over`, and never to subscribe again.
   Until that consumer has acknowledged, an old session's `Ack` gets `UNAVAILABLE`. It may be the same program's late one, which must not stop it. A reconnection or a lease cannot be late in that way.

A first draft kept the old answer where the import had a tombstone. But a tombstone may come from a backup, and a sure import may follow an unsure one. One rule for all imports needs no record of either.

**What no rule can tell.** Say that the ledger was away at a takeover, etcd was lost before it came back, and the replaced consumer is the first to ask after the import.
Everything that is left is then the same as in a history with no takeover, where it must be told to subscribe again. It displaces nobody, since the part has no consumer, and its successor is told to stop. One consumer runs, and no row is lost.
Only refusing takeovers while PD is away would tell the two apart, and a crashed consumer could then not be replaced.

**Cost.** Each consumer of a part but its first starts three calls to PD and one sync of a disk later.

**Tests.** `catalog.TestATakeoverIsNamedWhateverHasFollowedIt`, `TestATakeoverIsNamedAfterManySeeksAndOnlyInItsPart`, `TestAnExportNamesTheTakeoversBeforeIt`, `TestATakeoverIsRecordedBeforeItIsGranted`, `TestNobodyIsToldToDisplaceTheConsumerThatFollowedAnImport`, `TestATakeoverIsNamedAfterAnEarlierExportIsImported`, and `TestATakeoverOutlastsEtcd`.
