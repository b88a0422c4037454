# Whole transactions

With a sink for each table, 43 of 300 reads saw half a transaction. Batches hid that for Go consumers, but named no transaction, and other languages had nothing.

Two stores already held changes until a timestamp: the batches', which spilled and sorted by commit alone, and that of the schema sequencer, which did neither. Both are now `pipeline/sorter`.
The sequencer gives it no disk, since it can pause the legs that run ahead, and read again what it drops.

## Sorting only on request

The first plan was to sort every batch, which needs less code. `go test ./internal/pipeline/sorter -bench .` holds one second of 400,000 changes from 40 legs, and takes them out. On one core of a busy 2.8 GHz Xeon, three runs each:

| Order | ns a change |
|---|---|
| Each key's only | 47 to 55 |
| By transaction, in memory | 484 to 547 |
| By transaction, through the disk's cache | 657 to 743 |

Every row of every table passes the sequencer, so ten times the cost was too much. Both orders stay.

## Details that went wrong on paper first

- A snapshot row has no start timestamp, and 0 would sort it before a change of its own commit timestamp, which it includes. An insert would then meet its own row. Snapshot rows sort last.
- The merge sends no heartbeat while changes flow. A stage that holds them all, as during a long catch-up, would look like a dead connection after 4 s, and the consumer would start over for ever. So the pipeline times what leaves it.
- An event for each transaction would cost a message for every two or three rows. An event has many, and divides only one that could not fit by itself.
- A puller's sorters have memory of their own. In the budget of the delivered changes, one large transaction would have cost every other stream a rewind.

## Through each interface

A backlog of 600,000 changes of a table of eight columns, one to a transaction, with the store, one puller and the reader on the same two cores. Three runs each:

| Reader | Seconds as they come | Seconds in transactions |
|---|---|---|
| `consume --json` | 1.8 to 2.4 | 2.9, with three times the lines |
| HTTP, at first | 17.6 to 18.0 | 20.4 to 22.3 |
| HTTP, with rows written by hand | 4.8 to 5.2 | 5.7 to 6.5 |

So the worst gap was not the sorting, but the library's JSON for rows. HTTP still parses each row from protobuf before it prints it.

One transaction of 1 GiB came whole, in one run each: through `consume` in 19 s and 293 MiB, and over HTTP in 14 s, from a puller that stayed at 415 MiB of its 512.
