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

If the remembered keys outgrow their memory, they are forgotten, and a page older than they were ends the leg. The next leg reads it again.

## Exact beside rolling

FIGURES
