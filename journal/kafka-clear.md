# What a Kafka clear deletes

A clear reads the topic back and writes a tombstone for each row that it voids. The first version asked one question of each key, "is its last record a put?", and nine bugs came of what that leaves out.
The rule is now: **a clear deletes all of its own rows, in the partitions that have them, and nobody else's.**

## What is known of a key

One partition is read at a time, to its end, before anything in it is deleted. For each record key the sweep keeps the nature of the last record and of the one with the highest version, since some readers go by order and some by versions.

| The key's history | Outcome |
|---|---|
| Another sink at the topic follows it, and this one does not | Left out of the deletes and of the notice |
| The subscription follows it | Deleted whoever wrote it, since its rows come again |
| Removed, and the last record is the subscription's, has no id, or is from before the subscription was created | Deleted. The last case is a predecessor of the same name, which records do not carry |
| Removed, and the last record is another's | Kept, and its range is left out of the notice |
| It has a record of the clear's own epoch, at or above `before_ts` | Kept: the clear is a repeat |
| The last record is a delete that loses to an earlier put | Deleted again, at the new version |
| The subscription's own, in another shape | Deleted with a bare tombstone |

A partition that already has the clear's notice gets no second one.

## Bounded memory

The old sweep deleted early when it had 8 MiB of keys, which is wrong as soon as a later record can change the verdict. Three exact ways were weighed:

| Way | Verdict |
|---|---|
| Read again for each range of hashes | The time grows with the square of the keys. Kept only for when the disk is full |
| Keep hashes of keys, and read twice | Saves half the memory, and bounds nothing |
| Write histories to the scratch disk in 256 buckets, and merge one bucket at a time | Chosen |

The sweep makes its own fetches. The client's consumer unpacks a whole answer at once, and returns nothing while it passes aborted records.

A start offset above 0 is taken to mean retention. kfake's compaction raises it too. Kafka's cleaner gives a cleaned segment the base offset of the first that it replaces, and so does not: `TestAClearFindsTheKeysThatCompactionHasLeft` shows that on Apache's broker.

## One owner for each key

Reading and then deleting is a race with anybody else who writes those keys. I first meant to close it in the topic: produce the tombstones, read what had slipped in before them, and abort if that touched one of the keys.
That leaves the notice, and the versions: a former owner that is changed again clears at an epoch above its heir's rows. It also need never end beside a busy writer.
So the race is kept from starting. A request that gives a sink keys waits for their former owner's clear, and is refused if another sink follows them.
Two requests at the same moment, an import and sinks of other clusters are not seen by that check. For those the table above still spares what the sweep can see.

## Costs

- Partitions are read one after another, where two brokers were read at once.
- A clear of many keys takes disk, about the size of one partition's keys, within `--disk-limit`.
- Each commit has one more round trip, to confirm the topic.
- A handover may be refused, and must then be repeated.

## Suspicions that were settled

These were settled by reading, and by the tests that are named.

| Suspicion | Outcome |
|---|---|
| A leftover row stays if another sink follows its key | That sink's snapshot clears it, whoever wrote it (`TestARemovalDeletesItsPredecessorsRowsAndSparesItsHeirs`). With no snapshot it stays only if its delete came before that sink's start, which its user chose to skip |
| A delete and a create in another shape are not refused | They are (`TestRawKeysThatAnotherShapeOrStoreHasLeftAreRefused`) |
| A reader behind `delete.retention.ms` misses deletes | It does, and a producer cannot see that. Tables' deletes are no tombstones by default, and [a short setting is refused](bugs/short-delete-retention-is-accepted.md) |
