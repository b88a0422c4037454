# A hot standby, or none

The default has since become [a second copy wherever there is room](second-copies.md). This page has the earlier choices.

## The problem

When a puller dies, somebody must register its shards again before its streams can move on. A hot standby has done so
already, but then every shard is pulled twice, all the time.

## The options

- **A hot standby** (`28156c0`): a slice's second puller follows it too.
- **None** (`805ef22`): the second puller is only an heir. Streams notice a loss as quickly and know where to go, and the heir
  registers the shards when the first one arrives, from 2 s before its position so that the others share the catch-up.

The method is in [scheduler.md](scheduler.md#how-these-pages-were-measured). There are three pullers, and each pair of runs shared a machine.

## Losing a puller

[failover.yaml](scenarios/failover.yaml), seeds 1 and 2. Lag is the maximum among the consumers that use the Go client.

| | Hot standby | None |
|---|---|---|
| Lag with no fault, s | 0.31, 0.25 | 0.25, 0.24 |
| Lag when a puller is killed, s | **0.25, 0.24** | 2.77, 2.48 |
| Lag when it returns, s | 0.25, 0.25 | 0.26, 0.25 |
| Lag when a puller is frozen, s | **1.15, 1.21** | 2.76, 2.84 |
| Largest puller before the first fault, MiB | 355, 387 | **228, 248** |
| Registrations, peak | 200,000 in both | 165,000, 136,000 |

Counting gateway consumers, which wait 3 s before they try another puller, the maximum was 3.7 to 3.9 s either way.

## With no fault

A fifth of Larkspur, seeds 2 and 3.

| | Hot standby | None |
|---|---|---|
| Pullers' CPU, s | 406, 380 | **316, 328** |
| Store's CPU, s | 294, 272 | **244, 252** |
| Registrations, peak | 204,000 | **102,000** |
| Largest disk, GiB | 0.98, 0.92 | **0.54, 0.48** |
| Lag p99, s | 0.64, 0.63 | 0.61, 0.61 |
| Go-live, s | 110, 108 | 108, 108 |

## The choice

The standby stays. It makes a kill invisible, and meets the goal of 2 s that the heir misses. It costs 16 to 28% more CPU in the pullers,
8 to 21% more in the store, about half as much memory again, and twice the registrations.

The heir did better than expected: it kept the 5 s promise. Its time goes on 33,000 registrations at 2 ms each over 72 slots, so it depends on
catch-ups being that cheap; no slower store was measured. Where 3 s is acceptable and the store is the scarce thing, no standby is the better trade.
There is no flag for it.

## A standby fed by its owner

A hot standby takes 520 bytes from the store for each change, where its owner could send it 180. `e48bd0c` does that, and the next commit takes it back.
The standby logs a change only once the owner has resolved it, so it can register from there with nothing to remember. It does so when the owner's stream ends,
when the owner trails the standby's own slices by 0.6 s, or when a stream arrives.

This is the start of `larkspur-faults.yaml`, 36 s long, with a puller killed during the scan. There were three runs of each in turn, on 32 quiet cores.

| | Hot, `478c1e7` before a rebase | Fed |
|---|---|---|
| Longest lag after the kill, s (goal 2) | **0.61, 0.55, 0.66** | 4.70, 3.83, 3.61 |
| Pullers' CPU, s | 382, 350, 360 | **337, 333, 318** |
| Store's CPU, s | 649, 617, 610 | **549, 516, 497** |
| Bytes of the store's feeds, GB | 16.3, 15.8, 16.8 | **10.5, 9.9, 9.8** |
| Cold start, s | 12.6, 11.1, 12.5 | **7.9, 7.6, 6.9** |
| Largest puller, GB | 2.5 | 2.4 |

The trial was rough. Two or three of the standbys took over before the kill in each run, and none ever went back to its owner, so it understates the saving.
It was not taken through the simulation or the history check.

No polish would mend the failover. What makes a standby quick is its registrations, and a fed one has none: it takes over as slowly as an heir does.
A third of Larkspur is 0.93 s of all the store's slots, the dead puller's slots are lent again after 0.6 s, and lag starts from 0.3 s.
All that it has over an heir is the log, for consumers that are behind. It pays for that on the owner's outbound link, which is the one that fills first.

With many pullers the arithmetic changes, since each has less: a twenty-fourth of `tenfold.yaml` is 0.12 s of the slots. There the trade is between a hot standby and none,
and a puller that is short of room makes it by shedding.

## One copy by default

The choice above was made on loopback, where bytes are free. On separate machines the standby was the start of a collapse. It took a puller's link when that was scarce, so it was shed, and each return registered its shards again.
Streams chose between the copies by price, and each move sent their backlog again. So both designs were built a second time, with no shedding and with streams that leave only a puller that is gone or cut off (`23655aa`). `--hot-standby` selects the other.

These are single runs. Those at Larkspur's size had three pullers on separate machines of 8 cores.

| | **One copy** | Hot standby |
|---|---|---|
| `larkspur-faults.yaml`: promises and derived checks | **All hold** | The analyst is not live by 240 s, and does not drain |
| Cold start | **7 s** | 45 s |
| Longest lag when a puller is killed | 9.6 s | 9.6 s, for a gateway's stream |
| When one is frozen, or loses a third of the nodes | 12 s | **3.1 s** |
| Bytes from the store, over those needed | **1.17** | 2.17 |
| Pullers' CPU | **1,270 s** | 1,870 s |
| Catch-ups of 100 ms: cold start | **156 s** | About 460 s |
| Longest lag when a puller is killed | 45 s | **No sample over 0.6 s**, in the 15 s before a store machine was lost |
| `cases/faults-on-full-links.yaml`: fresh after the last fault | **Within 30 s** | 36 s |
| Its longest lag | 17.6 and 18.2 s | **12.1 s** |

The promises decide it. They bound lag during a scan and after a leader change, and let a puller's crash cost time. One copy held them everywhere, and the standby broke one on full links.
The standby stays as a switch, because with slow catch-ups it turns 45 s into nothing. It needs links with room for a second copy.

It let us delete shedding, the prices of probes and the costs that went with them. We first deleted [relief](relief.md#deleted-and-brought-back) too, and had to bring it back.
The price is the goal of 2 s for a dead puller, which `c298870` met on one machine.

With catch-ups of 100 ms, the run with one copy also broke the scan cap: 16 catch-ups on one node, and 168 ms of work waiting where 100 is allowed. [That is still open.](registration-window.md#what-is-still-open)
