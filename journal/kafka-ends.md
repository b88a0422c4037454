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

A receipt must be short, so it has the last 256 partitions, at about 12 bytes each. [The others are an open bug](bugs/older-partitions-go-back-unnoticed.md).

## Telling a loss from a stale answer

The first plan was to settle every doubt with an aborted write. But a write fills the gap: after a loss of one row, a single `resume` would have passed.
So a low end is put to every broker, and stops the sink only if all have answered. A batch that does land in a gap marks the partition as lost, and the last position is acknowledged again with that mark.
A write is still what proves the end of a reading, since other parts and earlier subscriptions have written there too. It replaces the write that was made when compaction had removed a partition's last records.

The sink stops, and does not fill the topic again by itself. Its readers' offsets are beyond the end, so somebody must see to them.

## Leads that lose nothing

- An `update` of only the URI's own topic stops the sink at its dispatchers' topics. That is a refusal, before any write.
- `--skip delete` sends a delete when an update changes a key. The row has moved, and comes under its new key, as in a replica.
- An archive keeps its rows under a renamed key column, beside those that come again. No reload deletes from an archive.
- A rename in Avro into a taken topic, or after its hashed column was renamed, deleted rows and then stopped. Those checks now come first.
- Topics that are made for events are compacted, but only after the brokers' retention. They keep more than others would, and never less.
- A new process registers each table's schemas in turn, which costs only time.
