# Scratch files or Pebble for the log's disk part

## The problem

The log goes to disk only while some consumer is behind. It is written once, in order, read in order, and dropped from the old end.
Pebble would replace our own files with a well-kept library. The question is what that costs.

## The options

- **Scratch files** (`28156c0`): checksummed chunks of 32 KiB are appended to files, which are deleted whole.
- **Pebble** (`043601e`): the same chunks under ascending keys, with the same index in memory. It has no write-ahead log and no compression,
  and frees space by range deletions. A key for each change was not tried.

## Figures

[spill.yaml](scenarios/spill.yaml), seeds 1 and 2 on one machine; the method is in [scheduler.md](scheduler.md#how-these-pages-were-measured).
The store writes 50 MB/s for 100 s. One consumer of everything stops for 60 s, and one of a twentieth for 50 s.

| | Scratch files | Pebble |
|---|---|---|
| Puller's CPU, s | **63, 64** | 93, 83 |
| Store's CPU, s | 53, 54 | 61, 53 |
| The wide consumer is back under 1 s of lag after, s | **11.2, 12.9** | 14.5, 13.9 |
| The narrow one, s | 0.5, 0.5 | 0.5, 0.5 |
| Lag p99 of a consumer that kept up, s | 0.21, 0.21 | 0.22, 0.22 |
| Disk, peak, GiB | **2.93, 2.93** | 3.20, 3.13 |
| Memory, peak, MiB | **634, 636** | 723, 711 |
| The stripped program, MB | **34** | 42 |

The machine had room to keep all of it in the page cache, and the lab's consumer checks every byte. So the catch-up times
say little about a slow disk, and may be the consumer's limit.

## The choice

Scratch files. Pebble costs about 30% more of the whole puller's CPU once the machine's drift is allowed for, and nothing here needs
what it is good at: sorting, overwrites or recovery. Its disk use is also its own affair, where files give an exact limit.

## The disk is wiped at start

A puller deletes its scratch files when it starts, and reads only what it wrote itself. The store is the truth, so a stale disk,
a half-written one or another cluster's can never be served. There is no fsync, no recovery code and no format to migrate.

The price is one catch-up from the store after a restart: the puller registers its shards again, and a consumer that is further
behind reads its own history, which the GC hold has kept. With a standby, streams do not notice: lag stayed at 0.25 s while
a puller [came back with an empty disk](standby.md). Keeping the disk was reasoned against, not built.

## Losing a block, not the log

A review found two ways in which the whole log on disk was dropped at once. A hot key's spill took the last of a shared disk budget, and the log answered the failed write
by dropping everything before that block (60 MiB to 0). And a burst freed memory by dropping the oldest blocks, which were on disk and freed none (50 MiB to 3).

| Option for a disk that is behind | Verdict |
|---|---|
| Make the feeds wait | Not built. One slow disk would delay every live subscription |
| Spill from half of the memory | Not built. At Larkspur's rate the log would write all the time |
| **Allow a quarter more memory, then lose the oldest block in memory alone** | Chosen. Cursors that are behind still read up to the hole, and the floor keeps new ones above it |

A full disk gives up its oldest file. The first version did so after a failed write, and looped for ever on a small disk: each try left part of the block in a new file. The log now makes room first.
