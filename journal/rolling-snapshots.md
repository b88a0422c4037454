# Snapshots that roll

## The problem

Larkspur's shards hold 14 KB, and real ones 96 MiB. An exact snapshot of those takes hours. For that long the whole store keeps old versions, every change since
the start is read a second time, and each restart of the consumer owes them all again. On `1092ed5` the analyst of `real-size.yaml` still lacked 6% of its rows after 880 s, on a floor of 661 s.

## The options

| Option | Verdict |
|---|---|
| Stream only the ranges that have been scanned, as Flink CDC does | Not built: it is wrong. A consumer gets a row and crashes; the key is deleted; the range is read again. Neither row nor delete comes. The lab plants this fault, and catches it |
| Marker writes around each page, as DBLog does | Not built. The store has timestamps, and fairfeed writes nothing to it |
| Read each page at the leg's progress, and find overtaken keys by reading the log back | Not built. It pins the log for the slowest page, and fails when the changes came from the store instead |
| **Read each page at the leg's progress, and remember the keys sent since** | Chosen. It looks at what was really sent, whatever its source. It costs 40 bytes a key for as long as a page is on its way |

Both kinds of snapshot are one `backfill.Snapshot`, whose timestamp is a function: a constant for the exact one. Pages and changes take turns at the stream, so neither starves the other on a slow consumer.

## What we got wrong

- **A page cannot count as soon as it is delivered.** Its row may have been dropped for a change above the position, which the consumer is free to forget. That change would come again, but the first watermark could precede it.
  A position now counts a page once it has passed the page's timestamp, raised to that of any change that stood in for a row.
- **We first stamped each page with the latest timestamp of any,** from any slice. Resumes then repeated rows that were up to 7 s below their position. The history check found it; each message now has its own.
- **The overlay trusted the job to say which pages were still on their way.** A job that had ended named none, while its leg still sent the last of them under a rate limit. A stale row then followed its key's change:
  the history check's seed 14 left two keys wrong. Whatever the overlay forgets now raises the floor below which it refuses a page.
- **Small tasks starved large ones** at the gate. A rolling newcomer's changes kept spending what was being saved up for its next page, and `tight-links.yaml` went live after 205 s.
- **A snapshot was checkpointed four times a second,** since its positions are large. A consumer whose connections lasted 110 ms read the same rows 1,195 times, and never got one (the history check's seed 3021).
  A checkpoint now also goes whenever a hundred times its size has been delivered.

If the remembered keys outgrow their memory, they are forgotten, and the leg [goes on a portion at a time](bugs/busy-rolling-snapshot-never-ends.md).

## Exact beside rolling

One run each. The rolling ones add `--set timeline.0.start=rolling` to `bin/fairfeed-lab run scenarios/larkspur.yaml`, and `--set timeline.1.start=rolling` for `larkspur-chaos.yaml`.

`larkspur.yaml` at `a2718f1`, on a quiet machine of 32 cores:

| | Exact | Rolling |
|---|---|---|
| Standing lag, p99 and longest | 0.52 s, 0.71 s | 0.54 s, 0.67 s |
| Row latency p99 (the goal is 50 ms) | **71 ms** | **70 ms** |
| Live after | 109.7 s | 109.9 s |
| Pages from the store | 6.52 GB | 6.50 GB |
| History from the store, for all subscriptions | 1.40 GB | 1.22 GB |
| Snapshot rows repeated | 0 | 0 |
| The hold's greatest age | 112 s | 11 s |

With no fault and a log that outlasts the scan, rolling buys only the younger hold.

`larkspur-chaos.yaml` on such a machine. Both runs passed:

| | Exact, at `8aef33e` | Rolling, at `b953177` |
|---|---|---|
| The worst subscription's lag p99 | 10.0 s | 10.3 s |
| Live after | 172 s | 162 s |
| History from the store | 10.2 GB | 8.0 GB |
| Snapshot rows repeated | 0 | 0 |
| Changes repeated | 1.6 million | 3.0 million |
| The hold's greatest age | 173 s | 49 s |
| Cold start | 20 s | 60 s, on a host that made its cores wait nearly three times as long |

The same, on earlier builds and separate 8-core machines, whose tunnels took most of their CPU. **Both runs failed** on freshness, though every row was right:

| | Exact | Rolling |
|---|---|---|
| Standing lag p99 | 330 s | 383 s |
| Live after | Not by 630 s | Not by 630 s |
| History from the store | 138 GB | 109 GB |
| Snapshot rows repeated | 16,361 | 4.8 million |
| Changes repeated | 86 million | 45 million |
| The hold's greatest age | 629 s | 493 s |

We expected rolling to keep the hold young here too. But a rolling position is no newer than its slowest slice, and pages above it are read again after a crash.
[headroom.md](headroom.md#separate-machines) has what went wrong on those machines.
