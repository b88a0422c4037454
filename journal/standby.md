# A hot standby, or none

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
