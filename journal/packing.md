# Packing a leg's changes

## The problem

Five scenarios on tight links had passed on `9638e84`, and then missed by a few percent. Since then each change had gained a start timestamp of 9 bytes, which is 5% of a row of the lab's.
On a link that live changes fill to four fifths, that takes a fifth of what is left for a newcomer.

Counting showed more to win than those 9. With TiDB's key of 19 bytes, a change had 47 bytes beside its value.

## The options

| Option | Outcome |
|---|---|
| Send the start timestamp only on request | Not built. It wins back 9 bytes, and needs an option |
| [A general compressor](compression.md) | Not tried again. It costs 1.2 to 14 ns for every byte, also of values that do not shrink |
| **Write each change as its difference from the last** (`b30717c2`) | Below |

A block is sorted by key and spans 10 ms, so neighbours share most of a key and a timestamp. The port's codec packs in place of protobuf's copy, and the reader's unpacks in place of its own.
Packing in the leg would have kept a second, uncounted copy for each stalled reader. The gate is charged for the packed size.

These are from `go test ./internal/model/packing -bench .`, run once on a crowded machine. Receiving was lost in the noise of allocation.

| Values of | Bytes a change, plain | Packed | Sending one, plain | Packed |
|---|---|---|---|---|
| 8 to 15 bytes | 57 | 24 | 8 ns | 73 ns |
| 150 to 157 | 201 | 167 | 6 ns | 76 ns |
| 4,000 | 4,051 | 4,018 | 309 ns | 443 ns |

The log and the public API are unchanged, so plain gRPC consumers still pay the 9 bytes.

A leg of tables needs the row that an update replaced only to tell it from an insert, so it now sends an empty one. Sinks and subscriptions with `--where` or previous values get it whole.

## Full size

Three alternating pairs, on 32 cores. Each run played the three scenarios side by side, **cut to their first 105 s**, which for the faults is one round and the start of the next.
In the first pair the host kept about ten processors waiting, and in the second three or four. The builds differ in much else, second copies included.

| | `9638e84` | `35e208a7` | Goal |
|---|---|---|---|
| `tight-links`: live at | Not by 107 s | Not by 107 s, **84, 85 s** | 200 s |
| Its lag p99 | 0.66, 0.51, 0.48 s | 1.06, 0.55, 0.45 s | 0.6 s |
| `tight-links-too-many`: the first is live at | 77, 62, 62 s | 95, 60, 51 s | 200 s |
| Its lag p99 | 0.54, 0.28, 0.26 s | 0.605, 0.32, 0.26 s | 0.6 s |
| `faults-on-full-links`: longest lag | 27.4, 9.3, 9.2 s | 43.4, 8.1, 7.9 s | 15 s |
| Its scan at 100 s | 27, 51, 47% | 17, 47, 61% | |
| Pullers' CPU in `tight-links` | 211, 246, 223 s | 218, 252, 217 s | |

With its processors the new build does better, and **on a starved host it does worse**. That was not traced.

On five crowded cores, the whole of `tight-links` with packing alone was live at 143 s, where it had been 202 s. Its p99 was 0.77 s.
There `faults-on-full-links` [never caught up](bugs/streams-never-catch-up-on-full-links.md): 260 s of lag. Two quarters of it side by side had 134 s before packing and 230 s after; one round of a quarter alone had 9.6 s.

## The smaller scenarios

One run each of `eff7d464`, two at a time on five cores. `false-pressure`, `inbound-bound`, `links-shrink`, `long-round-trips`, `thin-links` and four of `paths/` passed every check.
`slow-machine`, `tight-cpu` and `tight-links-lose-a-puller` were not run.

| Scenario | Live at | What missed |
|---|---|---|
| `consumer-link` | 57 s, and 91 s before | Lag p99 of 2.3 s, as in earlier builds |
| `skewed-writes`, twice | **121** and 103 s, and 131 s before | 1.97 and 1.71 times what the links allow |
| `uneven-links` | 56 s | 1.29 times, where the goal is 1.25 |
| `wide-fan-out`, beside a run of tests | 68 s | 1.34 times, and a lag p99 of 3.0 s |

In `skewed-writes` the newcomer catches up through one or two full links while another has room. A relief weighs slices with the newcomer among their readers, but scales that by live use, which lacks it. So it sees an even load.
Left to try: scale by the established readers alone, or let a catch-up move for room as a snapshot does.

## What we got wrong

An empty previous value does not survive protobuf's parsing. A Go client behind a gateway parsed changes and encoded them again, and so took every update for an insert. It now passes the bytes on.
We had also not asked who else reads the replaced row: sinks of tables do.
