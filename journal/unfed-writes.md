# Following the writes that no feed carries

A drop, a column's rewrite, an import and a restore all went under watermarks in silence, and left copies wrong. TiKV says nothing of them, but TiDB leaves signs: definitions, the rows of `IMPORT INTO`'s jobs, and keys and labels in PD's etcd.
The options below were weighed on paper. Only the chosen ones were built.

## Whether rows of raw keys wait for the definitions

Changes run ahead of the watermark, so some arrive before it is known that a DDL precedes them. The first plan let them through, and opened the stream again just below the DDL, with a `Clear`. That keeps rows fast, and leaves a wrong copy in two ways:

- **A rolling snapshot reads dropped rows,** which stay in the store until GC. They carry the page's timestamp, which is above the clear's version, so the readers' rule keeps them.
- **TiDB's other servers write to a table for a moment after it is dropped or truncated.** Those versions are above the clear's too.

A later version for the clear does not help, since nobody knows what a session that crashed had delivered. Opening again also reads a late consumer's whole debt once for each drop.

So raw keys within `t\x80` wait as rows by name do, in the same code, and the stream leaves out what SQL cannot see. That also covers cancelled indexes and reorganizations, and temporary indexes, with no rule for any of them.
The price is that a row waits for the definitions' next resolved timestamp: 0.77 s at the median and 1.0 s at p99, in the run below.

A store with no table's definition gets no leg of schemas. If one appears, its legs end and the streams take new plans.

## What an import holds

| Option | Cost |
|---|---|
| Stop the position at the sign | A subscription's other tables get no rows for hours, and the GC hold stands still |
| Fail the subscription | It needs an operator |
| **Withhold only the watermark, and scan at the end** | Chosen. Both follow from a timestamp, so positions, seeks and exports need nothing new |

A job, a mode and a label each mark prefixes of a table's definition, and a prefix is scanned when its last mark goes. An import that has all three is therefore scanned once, and a label on an index disturbs no subscription to rows.

## Giving etcd's signs a timestamp

A label has none, and is gone afterwards. Every stream must scan for it, whichever pullers it reads, and however late.

| Option | Cost |
|---|---|
| Each puller stamps what it sees | A stream that moves can pass one puller's stamp on another, and never scan |
| Ask the catalog for a rescan | A new epoch for each subscription and label, and the catalog remembers 100 edits |
| A record, which pullers read before each watermark | Every pause of etcd is a pause of every table |
| **A record whose end is set 5 s ahead** | Chosen. A read of etcd is good for 5 s, and each mend is that much later |

The end takes two writes. With one, a puller could take its timestamp, freeze, and store it after others had passed it.
The records' prefix sorts between PD's labels and the tools' keys. One watch has all three, so a puller that sees a write of the cursor has seen every sign before it.

## A key that names no table

Lightning registers before it picks its rows' timestamp, so holding every empty table would be in time. But a subscription to a whole database nearly always has one, and every import anywhere would stop its watermark.
So Lightning's key holds nothing. BR's holds the tables that are created while it lasts, since a restore's rows look old and its tables look empty.

When either key goes, the tables that were empty and now have rows are scanned, unless a label, job or mode has seen to that. Finding them reads one key of each table at the start, and of each empty one at the end. History that etcd has dropped while no puller ran counts as such a key.
Both that survey and that exception lost rows, and [have been replaced](proving-imports.md).
A restore to a point in time ingests definitions too, so those are read again at a restore's end.

## A five-minute import

One run of `go test ./test/tables -run - -bench ImportElsewhere -benchtime 1x`, on three cores and at TiKV's interval. The import has a job, a label and a key.
The worst lag of another table's subscriptions, by name and by keys, was 1.03 s. The imported table's copy was whole 6.4 s after the end.

## What tests and reading found

- **The leg of schemas was filtered by each part's hash,** like any other. With two parts, each heard of half of the tables and DDLs.
- **`consume` hid every clear of a new subscription,** having been told to hide the first. Only a trial with real SQL showed it, since the tests used the Go client.
- A probe of the leg of schemas was answered from the feed, so that leg could go back to a puller that had yet to load the definitions.
- Snapshot rows could lie between a schema change and the checkpoint before it. A batch puts its clears and schema changes first, so the stream now repeats that checkpoint.
