# The hot range, traced

`extremes/hot-range.yaml` lagged 111 s on seed 88006. [The first traces](what-tips-a-run.md) blamed the disk. These 26 runs are from a quiet EPYC of 32 cores, whose one device takes about 1 GB/s.
Each puller wrote a line a second on its latest legs, its CPU and its calls to the disk. No run that ended had a wrong row. **The bug is [still open](bugs/hot-range-goes-over-a-cliff.md).**

## What happens

1. With previous values and second copies, each puller takes in 900 MB/s and uses 3.4 of its 4 cores. The scenario's arithmetic leaves out the previous values.
2. The newcomer's rolling snapshot needs 525 MB/s of changes, which do not fit beside that. So it falls 8 to 20 s behind, and its position sends 1.4 GB/s to the device.
3. Only once the device is 1 GiB behind, at about 27 s, were the second copies given up. The newcomer then catches up at 1.5 GB/s, just as the hot range jumps, and the hot range's established leg loses ground meanwhile.
4. If the newcomer stays behind, its log, refills and annexes take the dirty pages past 12 GB. A removal then takes up to 5 s, and established streams that do not read the hot range stall too. We infer that the kernel holds up every writer.

## Every run

The promise is a lag p99 under 5 s. "Live" is over the scan's limit, with a goal of 1.5. A star marks the first run on a new machine.

| Build | Seeds | Lag p99, s | Live |
|---|---|---|---|
| A: files are removed beside the writes, and a reservation keeps nothing on a device that is behind | 88006, three times | 2.5*, 2.5, 2.5 | 1.20, 1.29, 1.27 |
| B: A, and such a device drops what newcomers await | The same, in turn with A | **6.3, 5.3, 5.7** | 1.35, 1.34, 1.22 |
| C: A, and [newcomers keep the CPU under 80% while any stream is late](reproductions/hold-newcomers-beside-a-late-stream.patch) | 88006, 88021 to 88025 | **57.6***, 2.4, 1.5, **50.5, 6.4**, 4.7 | **Never**, 1.40, 1.61, **never, never**, 1.60 |
| `5f0f7990` | 88006, 88023, 88024 | Cut off after 260 s*. The other two filled the file system, probably with the first one's files, and prove nothing | |
| D, which is `c87dfd12` and what was kept: A, and second copies give way, and the device's backlog has a bound | The same, in turn with it | **5.8**, 3.1, 2.4 | 1.32, 1.27, 1.27 |
| E: D, and [gaps of one key](bugs/forgotten-key-gap-loses-a-row.md), since undone | 88006, 88031 to 88037 | **65***, 2.3, 2.3, 1.8, 1.4, 2.7, 3.0, 1.9 | **2.23**, 1.33, 1.17, 1.29, 1.17, 1.41, 1.35, 1.23 |

So D and E kept the promise on all nine other seeds, and broke it in both runs of 88006. The run of 65 s also broke `scan_cap`. In it the streams that do not read the hot range had 2.2 s, where they had had 46 to 110 s in such runs.
There is no run of the build before A on this machine, and no change was played alone, so **the table does not show what any one gains.**

## What we got wrong

| We thought | What happened |
|---|---|
| B would differ from A | Its rule hardly ever applied, since no newcomer read history. Its three failures are probably chance, and A's too |
| Holding newcomers back protects established streams | Some stream always counted as late, so the newcomer fell 29 to 95 s behind. A deferred change costs a write and a read of the disk, and then the store. C is the surest way to the cliff that we know |
| A gap could be narrowed to its key with little risk | It lost a row |

## What stands in the way

- **A hot shard's history.** One doubtful previous value makes a gap in its whole shard, which grows at about the rate of two slots. That took 7 s to read in D's run of 5.8 s, and began three of C's stalls.
- **A recut on full processors.** In the run of 65 s, slices moved at 19 s, the log was already losing changes to slow writes, and the hot range's legs then read the store for minutes without gaining.
  Three of the four first runs failed, and in the two of those that were traced the log's memory was overfull before the device was behind. Memory that a virtual machine has never touched is slow, which may be why. Seed 88006 was always played first, so we cannot tell the seed from that.
- **Second copies still go late.** They go once the newcomer's changes have lost 2.5 s at the gate, which in several runs was no sooner than the slow disk.
