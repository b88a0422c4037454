# Catch-up that keeps its progress

## The problem

The store sends a shard's history from a timestamp up to the present, by key. A leg that was behind the log passed that on as it came, so the watermark
moved only at the end. The consumer of `flapping-consumer.yaml` reads four times as fast as the store writes and restarts every 3 s. It never got another watermark.

## The options

- **Key order alone,** as before.
- **Refills** (`b80fd44`). The puller sorts the history into files by time, at the store's pace, and sends it a period at a time.
- **A position with progress for each range** (`a048e08`, dropped in `123afdf`). Each checkpoint lists the ranges that are done. It is about 60 lines, against 900.
  It is right only for a consumer that keeps all it receives, so that commit makes the lab's keep it. With one that forgets, as the manual allows, `safety` counted 847 violations.

Each figure is one run, on a machine shared with other work at a load of 16 to 240 on 32 cores. Times are rough, since a puller that is short of CPU holds back all bulk work.
Bytes from the store are steadier. The runs of a row went side by side.

| When the last consumer was fresh | Key order | Positions | Refills |
|---|---|---|---|
| `flapping-consumer`, back at 17 s | Not run | 22 s | 21 s, on each of three seeds |
| The same, with a disk of a sixth of the debt | | Needs no disk | 22 to 25 s |
| [`flapping-past`](scenarios/flapping-past.yaml): six consumers owe 20 s of 10,000 shards from 21 s, and four restart every 3 s until 51 s | 69 s | Two not by 70 s | **46 s** |
| Its history from the store | 919 MB | 905 MB | **92 MB** |
| Its rows received twice | 661,000 | **3,900** | 197,000 |
| Its largest position | | 68 KB | No larger than before |
| `flapping-many`, where the debt is a feed's catch-up in the log, on a starved machine | Two never | 37 to 63 s | 62 s |

On a calmer machine refills took `flapping-many` to 38 and 40 s. At a load over 100 they mostly missed its bound of 50 s: sends waited for spare capacity for up to 2.5 s of each stream's 2.8.

Positions do save repeats. But each restart cancels the reads under way and throws away what was read ahead, no consumer shares another's work for long, and a log's catch-up has no ranges to record.

## The choice

Refills, with key order kept for where they lose. A disk that holds part of the debt needs several, and each costs a read of all that is still owed.
`resume-late-in-hold.yaml` would gain under 3 s for each 9 s of reading. So a leg estimates the gain as the refill goes, and gives it up below 8, or below 2 once its consumer has forgotten.

| Consumers that do not restart | Refills off | On |
|---|---|---|
| `laggards-together` at a quarter of its size, side by side: time to live | 10.7 s | **7.4 s** |
| Its history from the store | 527 MB | **95 MB** |
| `laggard`, side by side: fresh at | 44 s | 44 and 45 s |
| `resume-late-in-hold`, at different times: fresh at | **43 s** | 45 s |
| Its history from the store | **362 MB** | 438 MB |
| `huge-transaction`: history from the store | 10.1 GB | 9.8 GB |

At full size `laggards-together` was live in 15 s on a calm machine, and in 42 s on a starved one.

We hoped that refills would replace the sharing of reads at the slot. Without it that quarter-size run read 205 MB against 116, and 702 against 366 with a disk of 10 MiB, so it stays.
So do spills and a leg's progress by range, which key order needs.

## What we got wrong

- **A stream has eight legs, even on one puller.** The first whose refill was ready filled the client's buffers with changes that moved no watermark. Serving the slowest piece first did not
  cure that, as the buffers never pushed back: 66,000 repeats, and a lag of 26 s. With pieces kept in step there were 900. The slowest still goes first, for replays of the log.
- The first refill to fill the disk left the other seven 5 ms each. Now the largest gives way.
- **The log is not always in time order.** A feed's own catch-up is logged shard by shard. A consumer that comes back to such a stretch gets a refill too.
- Trying a refill for every leg behind the log cost `laggard.yaml` 5 s, and a higher threshold did not help. A stream that has just outlasted the log owes more than the disk holds, so it does not try.
- Hundreds of small files took 1.6 times the disk's limit. Scratch files are now counted in blocks.
- The history check found a rolling snapshot's row after its key's later changes. A cancelled job forgot pages that its leg could still send, and a refill goes on sending for longer than the log does.
  That fits the record, and a unit test shows the fault, but the run was not reproduced.

## What is left

- With pullers of 64 MiB, two runs of the history check with a flapping consumer had streams refused for want of memory, and one of them never caught up. Whether refills are to blame is not known.
- With 2 KB rows and a sixth of the disk, the flapping consumer needs the store at about 40 times its write rate. It was fresh at 41 s in one run, and never in three on a starved machine.
- The next refill is not read while the last is sent, and a gate is not charged for the rows that the store sends above a refill's end.
- None of this was run at Larkspur's size.
