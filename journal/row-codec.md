# Decoding TiDB's rows

A row arrived as `gAACAAAA…`, which none of TiDB's users could read.

## Options

| Option | Why not, or why |
|---|---|
| TiDB's own codec | Its modules could not be had. TiCDC, which imports them, lists about 380 |
| Decode in the feed, once for all subscriptions | A change runs ahead of the watermark, so its schema is not known yet. The log would also stop being the bytes that are sent |
| **Decode after the merge, from a description of the format** | Chosen. A Go consumer pays for its own rows, as it iterates, and the pullers pay only for plain consumers |

The decoder is made from the API's `Table`, and not from TiDB's JSON. So only pullers parse that, and whatever the decoder needs is public: a replica needs a column's original default just as much.

## What it costs

`go test ./internal/tidb/row -bench Decode`, one run on two shared cores of a 2.8 GHz Xeon. No row allocates.

| Row | Format 2 | Format 1 |
|---|---|---|
| Like sysbench's: 4 columns, 190 bytes | 220 ns | 370 ns |
| An order: 11 columns, with dates and a decimal | 620 ns | 1,560 ns |
| 61 columns of every kind, with JSON | 4,400 ns | 10,700 ns |

Larkspur delivers 2.2 million rows a second, and typed rows may cost 30% more CPU. That is about 1.3 µs a row, so the decoder was not tuned further.
Decimals, JSON, sets and vectors become text at once, since checking them is the same walk. Dates stay packed until they are printed.

## Where it refuses

- **JSON's entries must lie in order.** Its offsets could otherwise share bytes, and a few hundred would print as gigabytes.
- **A default is converted only if it has one meaning in every SQL mode.** Any other fails the rows that need it, and not the table: most tables have no row that is older than its columns.
- **A type that is not known fails its table alone,** and only for those who follow it. The first plan was to fail when the definition is parsed, which would have let one odd table stop every subscription.

## Evidence

The project's tests have the published rows that are short enough to quote. Beside those, TiSpark's row of 18 columns and five of its single ones, and eight of TiFlash's JSON values, decoded to their published values.
Doubles within JSON are spelled otherwise: `3.0`, where TiFlash's test has `3`, so that a replica keeps the type.

All of TiFlash's fifteen published definitions parse. One says that a `VARCHAR` is its integer handle, which TiDB cannot write. A row of it that lacks that column is refused.
