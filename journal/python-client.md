# The Python client

## The problem

A Python worker had to copy a script of 190 lines, and got values by position, with decimals and dates as text.

## Options

| Option | Outcome |
|---|---|
| Bind the Go client | No logic is written twice, and it reads from every puller. But it needs a build for each platform, and a Go runtime inside Python's. Not built |
| JSON over HTTP | It needs no dependency, but parses each value in Python. Not built |
| Plain gRPC, through any puller or a gateway | **Kept.** The merging, the leases and the decoding stay in Go |

A row converts a column only when it is read. On a snapshot of 400,000 rows of six columns, in one run on a crowded machine:

| The loop reads | Rows a second | For each second of the process's CPU |
|---|---|---|
| One `DECIMAL` | 227,000 | 232,000 |
| All six, as `dict(row)` | 73,000 | 72,000 |

Three later runs, at a load of 140 to 300, alternated with a bare loop over gRPC's messages that converts nothing. In thousands of rows for a second of the process's CPU:

| The loop reads | The client | Bare |
|---|---|---|
| One `DECIMAL` | 167, 184, 164 | 352, 384, 335 |
| All six | 63, 63, 78 | 129, 117, 191 |

The goal was 200,000. What stands in the way of whole rows is the API's message for each value, which costs Python about 2 µs to reach and convert. Only a columnar encoding would remove that.

## Decisions

- **It never takes over.** A takeover needs the handshake with `replaces_session`, and the words of an error to tell a seek from a successor. Asking only for a free part needs neither, and every `ABORTED` has one answer: ask again.
- **A position is acknowledged when the loop comes back for more.** A row whose handling raises is then never covered.
- **The loop over rows asks for `order_by_table`,** since it sees no schema change that other tables' rows could pass. `events()` does not.
- **A date that no calendar has stays text.** `None` would pass for NULL, and an exception would stop the worker at that row for good.
