# Scanning what an import cannot be proved to have left alone

The [first design](unfed-writes.md) looked for the tables that an import had filled. Seven bugs came of what it did not see, or saw in one puller only. The rule is now the reverse: a table is scanned unless a stored record proves that there is no need.
The options below were weighed on paper, and only the chosen ones were built.

## Proving that a table had rows

BR and Lightning fill only empty tables. But a restored row has the backup's timestamp, so no read after the task has begun tells it from an old one.

| Option | Why not |
|---|---|
| Scan every table after every task | An import anywhere would reload every copy |
| Trust a survey that ends soon after the key appears | It is still a race, and a store with many tables always loses it |
| Store in etcd which tables have rows | It would outlast a restart, but cannot show that a table was not emptied meanwhile |
| Read the history of each table's first row | A registration for each table, and GC may have taken that history |
| **Each puller notes each table's first row in memory, with etcd's revision after the read** | Chosen |

Such a *witness* counts for a task whose key has a later revision, so no clock is involved. The row must also be there from just before the key until after it, which is checked at each second of that span. A `DELETE` and an import of the same key within one second would escape, and so would a table that is emptied after the tool has begun.
Every puller adds what it can prove to the record, so one that has just started costs nothing while another was running.

A failed run leaves no sign of having failed, and the next goes on with its half-filled tables. So the tables that a task may have filled are not spared by the same tool for 24 hours, [nor at its first run after that](bugs/late-resumed-import-is-missed.md). Those that are scanned only for that reason do not renew it, or a daily import would scan them for ever. Those that Lightning labelled were at first left out, but [it need not label them again](bugs/retry-without-label-loses-rows.md).

## Agreeing on what is scanned

A task's end used to skip the tables that a label had had scanned. A label does not say whose it is, so that cannot be proved, unless its scan comes after the task's end. The task's record lists those labels, and nothing else is skipped.

Ingested definitions cannot be agreed on, since a puller that loads late sees them as old. Storing them all in the record would be large, and would lose the same race as the survey. So the stream, which alone knows what it has been told, compares that with a full list at the restore's end.

## Records that are lost

Putting a record back with its old end would cost no scan. But a puller with an empty disk may have served streams past that end in between, so it gets a new one.

The format stays 1. A record is stored as surveyed from the start, so that a puller of the release before does not survey it. Unread tables are listed by id, and dropped history is named as a restore, since such a puller obeys both. The new fields only spare scans, so it does no harm if it drops them.

## What it costs

| Case | Extra scan |
|---|---|
| Lightning ends over 5 s after a table's label | That table, a second time |
| BR or Lightning runs again, until a day after its first run beyond 24 hours | The tables that the earlier run filled |
| A table got its first row, or lost it, since the last look | That table. Queues and tables with a TTL are the likely ones |
| A task begins while no puller runs, or all are down for longer than etcd keeps history | Every table with rows |
| A shard does not answer for 15 s at a task's end | The tables from there on that are not proved occupied |

Each of those is one rolling snapshot of the table for each subscription that follows it, with no watermark meanwhile.

With 2,000 tables that had rows, on the stand-in and four shared cores, a puller's look took 13.3 to 13.9 s, and with 10,000 it took 70 s. That is one read at a time, and it then rests 50 times as long.
Among the 2,000, an instant restore was mended 13.9 to 14.2 s after it began, in three runs, and a table with rows beside it was not scanned. Five of those seconds are the notice, and the rest is the proof, which a longer import hides.
