# The ends of Kafka's partitions

Three finds had one root: the sink believed what a broker said of a partition's end, and never compared that with its own writes.
[A restore](bugs/restored-kafka-goes-unnoticed.md) and [an empty disk](bugs/emptied-partition-escapes-purge.md) take the end back for good. [A deposed leader](bugs/cut-off-broker-hides-rows.md) only says that it is lower.

## Where the proof is kept

| Option | Why not |
|---|---|
| In the register | A restore takes that back too. Raw keys have none, and a record at each commit would make it slow to read |
| In a consumer group's offsets | Likewise, and it needs a right that users have not given |
| One number, the sum of the ends | Growth in one partition hides a loss in another |
| In `--data-dir` | A part moves |
| In the receipt of each acknowledgement | Chosen. It costs no write, and seeks, changes, exports and imports already carry receipts or drop them |

## More ends than an acknowledgement holds

At first a receipt had the last 256 partitions, and [forgot the others](bugs/older-partitions-go-back-unnoticed.md).

| Option | Why not |
|---|---|
| Every end in every receipt | Chosen for keys, which have one topic. For 10,000 tables it is 300 KB, where all of a cluster's positions have 100 KiB a second |
| The latest partition of each broker | It shows a restore or an empty disk, but an unclean election is one partition's |
| A record in the register for each end | A busy sink would leave tens of millions in the segment that compaction does not touch, and each start would parse them |
| Pages of ends in the register | Chosen for tables. A restore takes the register back too, but the register's own end is in the receipt |

The fear was that watermarks, which go to every partition, would rewrite all the pages at each flush. But a lost watermark loses no row, so such an end is only dropped.
A seek with a snapshot must void the pages, as it does the receipts. So both have the epoch since which ends have been kept.

## When others write too

An offset proves nothing once [somebody else can reach it](bugs/running-part-hides-lost-records.md). None of the first four was built:

| Option | Why not |
|---|---|
| `OffsetForLeaderEpoch` | It needs the batch's exact epoch, which no answer to a write has. One from stale metadata would stop a sound sink. A restore of the controllers also brings an epoch back |
| The producer's sequence numbers, or `DescribeProducers` | A broker takes any number from a producer that it has no trace of, and forgets one after a day |
| Parts read each other's receipts before each commit | A receipt trails its commit, and other producers have none |
| Fetch the last batch at each commit | It could double the traffic |
| Fetch it after an election | Chosen. The epoch only says when to look, so a wrong one costs a fetch |

Since an epoch can come back, the latest batch is also fetched at each start and every 10 s. A restore takes that batch first.
What no fetch can show is a loss whose place compaction or retention has since emptied, with the partition grown past its former end by others.

## Telling a loss from a stale answer

The first plan was to settle every doubt with an aborted write. But a write fills the gap: after a loss of one row, a single `resume` would have passed.
So a low end is put to every broker, and stops the sink only if all have answered. A batch that does land in a gap marks the partition as lost, and the last position is acknowledged again with that mark.
A write is still what proves the end of a reading, since other parts and earlier subscriptions have written there too. It replaces the write that was made when compaction had removed a partition's last records.

The sink stops, and does not fill the topic again by itself. Its readers' offsets are beyond the end, so somebody must see to them.

## Leads that lose nothing

- An `update` of only the URI's own topic stops the sink at its dispatchers' topics. That is a refusal, before any write.
- `--skip delete` sends a delete when an update changes a key. The row has moved, and comes under its new key, as in a replica.
- An archive kept its rows under a renamed key column, beside those that came again. That was a bug after all, and [they are now set aside](bugs/widened-key-leaves-kafka-twins.md).
- A rename in Avro into a taken topic, or after its hashed column was renamed, deleted rows and then stopped. Those checks now come first.
- Topics that are made for events are compacted, but only after the brokers' retention. They keep more than others would, and never less.
- A new process registers each table's schemas in turn, which costs only time.
