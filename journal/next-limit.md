# The next limit: two million shards, and three times Larkspur

Both scenarios filled the lab's share of 32 cores, so no run of them had been valid. We made the lab cheaper, traced both, and fixed what the traces blamed.

**Neither target is shown to be met.** With two million shards the others' lag p99 was 3.6 to 6.5 s in the runs with the scenario's four pullers and these fixes, and none was valid.
`threefold.yaml` kept its promises in two of three runs on separate machines, all invalid. Its one run on a quiet machine broke the promise of lag, and the fix for that was not played there. No row was wrong in any run.

## The questions for separate machines

1. With cores to spare for the lab, what makes the others late in `extremes/two-million-shards.yaml`: the scan, the lost puller or the mass return?
2. Once that is fixed, is their lag under 5 s?
3. Does `threefold.yaml` keep its promises three times over with real packets?

The answers are: none of the three, but the moves after the empty puller returns; no; and no. The machines took 155 core-hours.

## Every run

*Busy* is a Xeon of 32 cores with a load of 30 to 190 from other work. The pullers ran on only 6 to 8 of their cores there, and waited for the rest, so those runs gave profiles and no verdict.
*Quiet* is 32 EPYC cores. Separate machines were virtual, of 8 cores each. Both scans have a floor of about 100 s.

| `two-million-shards` | Build | Seed | Cold start | Others' lag p99 | Newcomer live at | Those who returned, at 135 s | Why it is invalid |
|---|---|---|---|---|---|---|---|
| Busy | `5279afcc` | 88005 | 31 s | **6.3 s** | 139 s | **62 s behind** | The lab was full |
| Busy | `4c5acd04` | 88015 | 41 s | **66 s** | **Never** | **131 s** | The same |
| Busy, with paced copies | `a57e96cc` | 88025 | 23 s | 4.3 s | 159 s | **49 s** | The same |
| Quiet, pullers of 3 cores | `4c5acd04` | 88026 | | **No verdict.** A puller was 17 s late when it was cut off | | | |
| The same, with paced copies | `ed7044e1` | 88044 | 20 s | 3.6 s | 166 s | **58 s** | The lab was full |
| 15 machines | `5279afcc` | 88005 | 103 s | **97 s** | **Never** | **124 s** | Up to 38% withheld |
| 31 machines, 8 pullers of 2 cores | `1e1aa374` | 88052 | 28 s | **5.7 s** | **Never** | **118 s** | 7% or more withheld |
| The same, with no copy given up for a scan | `8c0f409e`, patched | 88052 | 35 s | **16 s** | **Never** | **124 s** | Up to 51% |
| The 16 quietest of 37 machines | `0c57e18e` | 88055 | 24 s | **6.5 s** | **Never** | 2.9 s | Up to 10% |

| `threefold` | Build | Seed | Cold start | Lag p99 | Newcomer live at; the bound is 170 s | Slots with pages | |
|---|---|---|---|---|---|---|---|
| Busy | `5279afcc` | 88001 | 18 s | 2.2 s | **178 s** | 63% | `scan_cap` fails, with 101 ms |
| Busy, with only the allowance below | | 88031 | 34 s | **34 s** | **Never** | 58% | Pullers saw idle cores that were others' |
| Quiet, the first 50 s | `5279afcc`, `4c5acd04` | 88021, 88022 | 62, 41 s | 4.7, 2.4 s | | 75, 69% | The lab was 96 and 95% busy. All pullers took up second copies, and lost them. The host withheld 3 and 2% |
| The same with `--hot-standby=no` | The same | 88023, 88024 | 21, 22 s | 2.3, 2.5 s | | 82, 80% | The lab was 96% busy |
| Quiet | `ed7044e1` | 88042 | 34 s | **7.1 s** | **174 s** | 69% | **Valid,** with the lab 94% busy |
| 37 machines, 14 pullers | `1e1aa374` | 88051 | 9 s | 2.1 s | **173 s** | 75% | Up to 18% withheld |
| The same | `1e1aa374` | 88053 | 18 s | 1.8 s | **Never** | 67% | Up to 52% |
| The same, with no copy given up for a scan | `8c0f409e`, patched | 88054 | 16 s | **5.4 s** | **Never** | 70% | Up to 59% |

## Where the time goes

The first two rows are of the last run of two million shards, and the others of the valid one of `threefold`.

| Phase | The limit | Half | 90% | Last | Until the 90% | Why the last was last |
|---|---|---|---|---|---|---|
| Cold start, by consumer | 4.3 s: 2 ms for each shard on 1,200 slots, and a round | 18.6 s | 24.2 s | 24.3 s | Slots 25% busy. Pullers' machines: 8.2 cores in programs, 8.9 in the kernel, none on disk, 2.6 withheld | More work: `audit` has every shard |
| Scan, by node | 100.4 s: pages of 80 ms on six slots | 199.8 s | 200.8 s | 201.1 s | Slots 50% pages, 4% catch-ups, 45% waiting for the pullers, which wanted 3 to 4 cores of their 4 | No tail |
| Scan, by node | 100.8 s | 151.6 s | 151.6 s | 151.6 s | Slots 69% pages, 2% catch-ups, 29% waiting. Pullers' cores: 7.1 in programs, 3.2 in the kernel, 0.1 on disk, 1.4 idle | No tail |
| The newcomer's catch-up | 0 s | | | 13 s | Not recorded | Not traced |

## The lab

| Change | What it gained by itself |
|---|---|
| The ledger reads ahead what a killed consumer has forgotten, from huge pages | The ledger fell from 15% of the checking process to 7% |
| A consumer's own process sends rows through a socket, into buffers that are reused | 118 to 191 ns a row became 78 to 87, in a benchmark of large writes. Small ones cost the same |
| The Go client remembers the last row's table, prints dates with no loop, and warms what it filters | The look-up's 3.6% of a consumer became 2.1, and dates' 4.6 became 2.8. **Warming gained nothing clear:** 8.1% and 7.9 |
| The stand-in's code is on huge pages | Nodes cost 5% less, beside others in the same run |
| So is the heap that its packages set up | 4% less, and 9% with the code. Each is one run of eight nodes, whose groups differed by 2% with no change |
| **Each node keeps to one core** | Nothing. Dropped |

Together a returning consumer's typed row went from 1.9 µs to 1.7. That and the nodes' gain made `threefold` just valid.

**No such gain can make the mass return valid on one machine.** It is a closed loop, which fills whichever side is slower. A puller sends a row from its log for about 0.4 µs, and the Go client alone takes over 1 µs to receive and decode it.
So 120 million rows fill the lab for far longer than the 5 s that it may be full, even beside pullers of three cores. Giving those consumers a low priority would hide that, and spare the pullers, so it was not done.

A node's cost is mostly that of waking: at two million shards, playing its writes is 14% of it. The rest is flat, in gRPC, the kernel and Go's scheduler.

## The product

**The collapses that we traced began with [the registration of second copies](bugs/second-copies-register-unpaced.md),** and not with the scan or the return. Those are now paced.
A returning consumer's probes also [listed every shard of a copy](bugs/probes-list-every-shard.md), and [the search for tables' rows was thrown away](bugs/long-search-keeps-no-witness.md).

A registration costs a puller about 30 µs, by the shares of a cold start's profile.

### Second copies or the scan

In `threefold` live changes take 2.4 of a puller's 4 cores, and the scan 1.1 at four fifths of its speed. A part of a second copy takes up to 0.8, so both do not fit.
The scan used to get its room by accident, since the copies' registration overloaded the puller and lost them.

| Option | Verdict |
|---|---|
| Keep the copies | The scan would get about a third of its speed, by arithmetic |
| Give up any copy once a scan has waited 8 s for the CPU | Not built. It would trade the lag after a crash, which is promised, for the scan's speed, which is not |
| Give up only a copy that the CPU has cut short, all at once | The valid run above. Lag rose to 7 s while 164,000 shards were held and then dropped |
| **The same in steps. And a puller with room for only a part first waits 15 s for the shards' rates** | Chosen, and **not measured on a quiet machine.** On separate ones the runs without the rule were worse, but so were their hosts |

That wait ends after this scenario's scan has begun, so there the copies are not taken up at all. A scan that begins later must wait 8 s, and then for the steps.

## What stands in the way

| Gap | The measurement | What would close it |
|---|---|---|
| Two million shards: lag after the empty puller returns | On the quietest machines the others stayed under 2 s through the scan, the kill and the mass return, and those who returned were fresh by 125 s. The puller came back at 130 s. At about 155 s slices moved off one that was short of CPU, and lag reached 7.3 s | Moves that register no faster than the CPU allows, as second copies now do. Not traced further |
| Two million shards: the scan, with real packets | Pullers want 3 of their 4 cores before any fault, and half of their machines' time is in the kernel | More pullers, or fewer packets |
| `threefold`: the scan | The profile is flat: 30% reads the feeds, 23% delivers, 18% reads pages and asks for slots, 5% writes the backlog to disk, and 2% answers statuses | More cores |
| `threefold`: lag of 2 to 4 s in the scan | The CPU's gate swings between 33 and 360 MB/s, with queues of up to 400 ms, and leaves an eighth of the cores idle | A guess: reads that have passed the gate wait for slots, so a lower rate tells late |
| `threefold` on separate machines: the catch-up | In the first run the scan ended at 152 s, and one part then took 21 s for about 7 GB through one machine's link | More parts |
| A valid run on separate machines | Some host withheld over 5% in all seven runs | Quieter hosts |

## Wrong guesses

- That the pullers' idle cores on the busy machine showed a gate that was too careful. They were other programs' cores.
- That pacing registrations was enough. The look-ups and the deregistrations of whole copies overloaded a puller too.
