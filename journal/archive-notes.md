# What an archive must remember

## The problem

[The archives' rule](archives-keep-everything.md) goes by the statement that the source names. Three bugs showed that a statement alone cannot say what it takes: [a swap by hand](bugs/swap-by-hand-empties-archive.md), [former partitions](bugs/former-partitions-outlast-truncate.md), and [a table that was left out](bugs/unfollowed-truncate-empties-archive.md). Each needs a fact from earlier, which only replicas stored.

## Where the facts go

| Option | Verdict |
|---|---|
| **The subscription's head, written by the driver** | Chosen. One rule, in `tidb/archive` and `sink/archive.go`, serves every kind. Exports have the notes, and an archive replays from an export's position, which makes the later ones again |
| Each destination | A webhook stores nothing, and the others would each need the rule |
| The list of tables | Only commands write it, and only rules that withhold have a full one |
| Positions | Legs make them, and a seek loses them |
| TiDB's history of DDL jobs | It has no bound, and no index by table |
| The markers of files, for former partitions | Both readers, and every user's own, would have had to follow chains of ids. A `clear` needs no change in them |

Parts run at their own pace and streams replay, so a note is a fact that is the same whenever it is made. Names are stored as hashes, since a collision only makes an archive keep more.
The notes have 64 KiB for tables, which is about 4,000, and as much for rules. Those of tables that have gone make room first. After that, no `DROP` counts for a table that is as old as a forgotten one.

The first table to take a name decides. One that is renamed to it has displaced the former. One that is created there has not, so the `DROP` of a rotated log still counts.
An exchanged partition is no former one, since its id lives on in another table, whose rows a `clear` would take.

A seek notes the DDLs that it skips, by the same code. The first version left that out, and the next `DROP` took the rows that Redis had moved with their table.
A seek over lost history cannot, and a subscription that is created again has no notes. Replicas, Redis and OpenSearch still know such a swap by their own tables' names, and so keep their own record.

## Redis and OpenSearch

Rows there have no table but their place, so any row of the same key overwrites them.

| Option | Verdict |
|---|---|
| **A place's rows move with their table, or aside** | Chosen. It is the replicas' rule, so later deletes and truncations find the kept rows |
| Set them aside only when another table comes | Cheaper, but the live rows stay under both names, and no later statement reaches the old ones |
| Merge the withheld values into the new rows | They would be stale beside fresh ones |
| Move beside the stream, as sweeps do | The next table's rows would race with the move |
| OpenSearch's `_reindex` | It keeps versions, and each index has its own offset |

One move is stored at a time, and the next owner finishes it. Tables that swap names go by way of a place aside. Each place's record names its table, so a list finds the rows wherever a crash or a seek has left them.

## What was played

The conformance chapters "swaps", "rotations" and "withholding" fail without these rules in files, webhooks, MySQL and Redis, wherever that kind had the bug.
Sixteen random histories of seven rounds mixed renames, swaps, truncations, drops, repartitionings, failing calls and seeks both ways, and demanded each deleted row at least once. The eight in Redis and in memory passed, and so did two in PostgreSQL and one in files. One in files found [another bug](bugs/rotation-hides-rows-of-former-ids.md). The other four were two histories that got no watermark, probably since they sought to just beyond the position with no snapshot, which skips changes.
