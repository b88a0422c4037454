# Rows go only once their replacement is secured

Fifteen reproductions emptied a copy, or left stale rows in it, with plain commands. Most had one cause. A list of tables may void rows, as after a route or a seek, and the sink then asked whether they were "still owed".
The answer came from the catalog's newest epoch and its acknowledged position. The stream that the sink was reading could be of an earlier epoch, and from a later position. Redis, Iceberg and Kafka each patched that differently.

## The rule

1. At each list the driver asks a puller what **this stream** owes, by its own position. If its epoch is over, the turn ends. The answer is `Scope.Start`, and no writer asks the catalog.
2. `Part.Secure` passes if the stream owes all the rows that are to go. Otherwise it asks for a rescan and ends the turn, so nothing is written or deleted before that epoch.
3. A keyed destination has rows ahead of its position. So its lists void only earlier epochs, and if it has rows of the present one they begin another. It stores the epoch before its first row.
4. A place that has lost rows, or has wrong ones, is stored as spoiled. The next list secures its table, sweeps it, and only then forgets that.
5. The same answer names the tables that new rules narrow. Only those lose their rows before their reload.

No request needs storing beyond that. Until the rescan is in the catalog, the destination's entries still differ from the list, so the next owner finds the same. Afterwards the position owes the rows.

## Options that lost

| Option | Why not |
|---|---|
| Always rescan when a list differs, and never ask what is owed | Iceberg's first list differs in every table, so each first snapshot would begin twice, and an exact one would become rolling |
| Put the owed keys in the event `Opened` | It is the public API, the keys may be withheld, and behind a puller of the last release the field would be empty and the sink would rescan for ever |
| Read them from the first checkpoint | A small table's rows have come by then, so the sink would ask again, without end |
| Sweep a place that an id has left with no upper version | The id may come back in the same epoch. OpenSearch then drops the repeated row, as older than the sweep's delete |
| End Iceberg's turn at each flush that asks for a rescan | That was the first draft. A reopening reads every table's manifests, so it asks and goes on, unless a later epoch is already on its way |

## Costs

Each list takes one call to a puller. An entry that is ahead of the stream, after a crash in a DDL or a seek back, now costs a rescan of its table, and a keyed sink withdraws its watermark for that epoch.

## How it was checked

The chapter `crowds` of the conformance suite gives commands close together, to sinks whose etcd is 50 ms away, and counts a table's rows at each watermark. On `5f0f7990` Redis showed watermarks over 0 of 30 rows in two of its four rounds.
The independent record checker raised no alarm on seeds 7501 to 7520, of 45 s each, with routes, seeks, restores and faults over Redis, a cache, OpenSearch, Iceberg, Kafka and a webhook. It ran with no rules for columns or rows, since the allow-list now refuses the ones that it writes.
