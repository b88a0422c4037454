# The lab's cores, and what the checker costs

## The problem

At the new target, runs kept 23 to 27 of 32 cores busy, and nobody could say whether the pullers or the lab had run out. `pinned_cores` confined a puller, but the lab still ran on its cores.
On a host that withheld a quarter of the cores, `larkspur-tables` failed three times of three, and the report did not say why.

## Who gets which cores

| Option | Verdict |
|---|---|
| Always divide the cores | No. Parallel tests would all pin their pullers to the same top cores, and a busy machine would make them invalid |
| Only on request | No. A forgotten flag gives a figure that looks good and means nothing |
| **Divide when a timing is judged, and the lab keeps four cores and a third** | Chosen. Four-core runs and those that judge only `safety`, `drained`, `scan_cap` and `puller_limits` behave as before |

Full means 95% busy for 5 s, by `/proc/stat`, so another program on those cores counts too. Work of low priority does not, since it gives way.
The limit of 5% withheld lies between the quiet hosts' 1% or less and the 25% that failed; runs at 6 to 10% had gone both ways. Neither number is tuned further.
An invalid run still prints every figure and check, and one that never starts prints the cores' figures.

**Not caught:** one node or one stream that is short of a single core while others are idle. The 98% rule catches a node that falls behind its writes.

## Memory under a slow reader

The ledger kept 16 bytes for each change above the watermark, to undo it at a rewind. With 6 million rows a second and a watermark that stands for a minute, that is 6 GB.
But the truth already says how many of a key's changes lie below any timestamp. So the log now keeps four bytes to say which key moved, and drops even that once it lists half the keys: a rewind then looks at them all.
Only changes that skipped their predecessors are kept whole. A model that keeps every change is its oracle.

## The roofline

A row of 165 bytes must be read from a socket (15 ns at 11 GB/s), have 19 words of its value computed and compared (15 ns), have its version found (about ten dependent hashes and divisions, 60 ns), and touch its ledger entry (20 ns with the misses overlapped).
That is about 110 ns, and 200 with eight columns. A million changes a second are 6.4 million rows, so 0.7 to 1.3 cores. 700 MB/s of wide rows are 1.5 GB/s to consumers, so 0.3 cores.

The lab is far above that, and most of the gap is not its own. `perf` of the process that reads and checks, with 12 consumers of which two are plain:

| Share of its CPU, % | Raw keys, before | Tables, before | Tables, after |
|---|---|---|---|
| The product's client: merging, and decoding columns | 14 | 35 | 41 |
| The kernel and Go's runtime | 43 | 27 | 22 |
| Generated protobuf code | 2 | 6 | under 1.5 |
| Computing the truth | 23 | 12 | 13 |
| Cells, comparing and the ledger | 10 | 17 | 19 |

The client's decoding is what a user pays, and it is under test, so it stays. With no checker at all, typed consumers would still cost two thirds of what they do.

## What each change gains by itself

The machine was shared and overloaded, so only the ratios count. Runs alternated.

| Step | Raw keys, ns a row | Tables, ns a row | Verdict |
|---|---|---|---|
| Before | 1,765, 1,579, 1,732 | 3,897, 3,972, 3,666 | |
| The smaller undo log, and reused batches | 1,497, 1,887, 1,944 | 3,871, 3,952, 3,574 | No gain in CPU. Kept for memory |
| Plain consumers leave rows encoded | 1,676, 1,706, 1,542 | 3,477, 3,129, 3,299 | 13% on tables. Kept |
| Small batches are checked by the goroutine that reads | 1,663, 1,599, 1,633 | 3,499, 3,339, 3,305 | Nothing. **Dropped** |

| Step | Before | After | Measured by |
|---|---|---|---|
| A plain consumer reads a typed row | 4,212, 3,861 ns | 1,021, 638 | `BenchmarkPlainRows`. It also leaves the one receiving goroutine |
| The same for a raw row | 568, 543 ns | 312, 245 | |
| A row's table is looked up once, and not five times | 2.61 | 2.49 | All CPU over the client's, in one profile each |
| Each cell is one append | 2.49 | 2.44 | The same. That is within the noise |
| A row comes through a consumer's pipe bare, and not in gob | 5,403, 13,132, 4,619 ns | 2,107, 2,176, 1,347 | `BenchmarkRelay`, at a load of 150 |

**Wrong guess:** the kernel's and the runtime's 43% looked like the hand-over between two goroutines. Removing it changed nothing.
**Not built:** comparing sums of hashes for each watermark. Someone must still compute each true value to hash it, the truth is only 13% on tables, and a fault would no longer name its key at once.

## The target is missed on tables

At full size on a quiet host, a typed row costs the consumers 2.7 to 3.2 µs in all. I had guessed 1.5, and had put the figures above down to the busy machine.
So 20 cores judge about 4 million typed rows a second beside the store, and `million-changes` needs 6.4. Its run was invalid, with the lab 96% busy.
The checker is a third of that cost, so no work on it alone is enough. The client's decoding must get cheaper too, or the consumers need a second machine (`--role consumer`).
One lead is untried: the client's first touch of each message is 6% in cache misses, and the process has no huge pages under its heap.

## Many tables

These were found by reading, and were not timed before the change.

| Cost | Was | Is |
|---|---|---|
| A subscription's keys | A range for each table, searched for every row | One range for each run of neighbours |
| Choosing its tables | Every table, for each subscription | Two binary searches for each range |
| Its DDL | Every DDL times its tables, and then a walk for each batch | Its own tables' DDL, and a binary search |
| The list of tables | Eighteen formatted lines for each table, sorted | Fields compared, and lines only for a fault |
| Rows that a truncation takes | Quadratic in the truncations | One pass |

The product refused 100,000 names, which are 1.8 MB of rules where the limit is 256 KiB. The lab now names over 10,000 tables by patterns.

## The added column

The checker wanted no `added_value` in a stream's list of tables, though the manual promises it, so any stream that opened after `add_column` failed. No scenario had opened one.
Ignoring the field would have been kinder. It is now demanded for every added column in a list, and for only the new one in a schema change.

## A second try at a million changes

Profiles at full size, by `perf` on 32 EPYC cores, changed the question. **Once the burst had made the pullers late, half of the consumers' CPU was the Go client's record of what a replay repeats.** The checker was 11%.
So the 96% above was mostly the product's collapse, and not the cost of a million changes. Before the burst, 2.6 million rows a second took 6.3 cores and the nodes 2.7.

A steady row, in a small run with the same rate for each consumer:

| Share of the consumers' CPU, % | Before | After |
|---|---|---|
| The client: receiving, merging and sifting | 18 | 17 |
| The client: decoding columns | 23 | 24 |
| The lab: reading each column into cells | 11 | 8 |
| The lab: the truth, and comparing | 24 | 20 |

Old and new ran at the same time on the same crowded cores, once each.

| Change | µs a row | Verdict |
|---|---|---|
| A row's table comes from its key, a zone knows whether a DDL alters it, columns are read by their place, and prices and dates are printed with no loop | 3.21 to 2.95 | Kept |
| Huge pages under the consumers' heap | 3.27 to 3.14 | Kept for runs with cores of their own. It is within the noise |
| Remember each verified row for the other consumers, by a hash | | Not built. Each still needs its own start's version, and the look-up is a cache miss: about 8% by arithmetic |
| Decode a change for one consumer, and compare the others' bytes | | **Refused.** It would save 40%, but a decoder that is stale in one stream would pass |

**A cold start is a closed loop,** so it fills whichever side has fewer cores. In `two-million-shards` the nodes took 12.5 cores and the pullers 13.
A node's profile was flat, with 27% in system calls and 15% in Go's scheduler, since each registration woke it alone. Only a puller that sends several at once can change that.

**The target is still missed, narrowly.** With pullers that no longer collapse, `million-changes` took 13.5 cores for the consumers, or about 2 µs a row, and 5 for the nodes. The lab's 20 were 98% busy at their peak, so the run was invalid.
