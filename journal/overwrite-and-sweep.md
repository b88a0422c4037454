# Loading a table again without emptying it

A rescan [took a table from 4,000 rows to 280](bugs/rescan-empties-live-table.md). The rows must instead stay until they are overwritten, and the sink must then know which never were.

## Where the mark goes

| Option | Outcome |
|---|---|
| Sweep the rows whose `commit_ts` is before the scan | Wrong after a seek back, where the row that must go is the latest |
| The same, but first lower the timestamps that would mislead | Costs least. But readers see a false `commit_ts`, users' triggers fire, and each seek or change of parts within a reload needs a rule |
| A column with the scan's number | The manual lets the sink write to a table that it does not own, and so cannot alter. It also changes `SELECT *` |
| The row's `xmin` | Lost in a dump or a rewrite, and renewed when a user updates a column of their own |
| A second table of stale keys. **Chosen** | A clear adds them, any write of a key removes its own, and the next watermark sweeps the rest |

Only the last was built. Its marks belong to keys and not to parts or epochs, so crashes, seeks and changes of parts need no rule. A first load finds no row to mark.
The progress counts the marks, so a restore that leaves them out is refused.

## What it costs

`go test ./test/postgres -run '^$' -bench Load -benchtime 1x` clears and loads a million rows of 100 bytes with one writer, and checks each. PostgreSQL 15 shared three cores of a busy machine. The first and the last version ran in turn, three times.

| The server's µs a row | First load | Reload |
|---|---|---|
| Delete, then COPY | 3.4 to 3.7 | 11.6 to 12.3 |
| Marks, as first written | 3.2 to 3.9 | 21.4 to 22.2 |
| Remove each mark by a look-up of its own (one run) | | 19.3 |
| Also add them with COPY, where none can exist. **Chosen** | 3.4 to 3.9 | 16.1 to 18.1 |

So a reload runs at 51,000 to 57,000 rows a second, where it ran at 76,000 to 80,000. The upsert takes 8.5 µs, adding a mark 2.7, and removing it 3.4.

I had guessed at 1.5 µs for removing one. It took 6.2 with `key = ANY`, which is probably planned as a scan of all the marks for each chunk.
Asking which keys have a mark, and copying the others, was slower than the insert that it replaced: 6.3 µs against 5.5.
