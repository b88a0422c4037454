# Separate machines, and scale

## The problem

On one machine a delivery is a copy in memory. Larkspur's 2.2 million deliveries a second are about 400 MB/s on a wire, and every node
sends every puller up to 125 messages a second. Nothing had shown what that costs, or what a real power loss does.

The machines were virtual, of 2 to 8 AMD EPYC cores. Their traffic went through tunnels that use their own cores, and their
processors varied. Each figure is one run. No run lost, misordered or invented a row.

## Larkspur on 300 nodes

The store had ten 4-core machines. Lag is the p99 from 10 to 130 s, bound 5 s; the analyst must be live by 170 s.

| Commit | Pullers | Consumer machines | Faults | Lag | Analyst live |
|---|---|---|---|---|---|
| 4bd7844 | 3, on 6 cores | 3 | None | 23.8 s | Never |
| 4bd7844 | 3, on 6 cores | 3 | None; asked for a 2 ms round trip | 6.2 s | Never |
| 903f1b7 | 3, on 6 cores | 8 | None | Never reached time 0 | |
| b1b85d7 | 3, on 8 cores | 5 | None | 16.6 s | Never |
| b1b85d7 | 3, on 8 cores | 5 | 3 ms round trip, a power loss | 9.7 s | Never |
| 903f1b7 | 6, on 6 cores | 5 | None | 0.99 s | 158 s |
| 903f1b7 | 6, on 6 cores | 5 | 3 ms round trip, a power loss | 1.07 s | 142 s |

With three, the feeds were 0.2 s behind and the busiest puller used under two of its four cores. Its machine sent about 200 MB/s and no more,
while the others sent 110 and 122 MB/s. So two things combine. The tunnels set a ceiling, and the layout does not spread what is sent:
it weighs a change once, however many subscriptions read it, and no recut came. That is still so.

Three guesses were wrong. More consumer machines did not help, and nor did more cores. Nor is the ceiling one of bytes: an idle 6-core
machine sent 552 MB/s in bulk. A puller's also receives 40,000 packets a second, which is the likely difference.

## Ten minutes of faults

`larkspur-chaos.yaml` draws 70 faults. On top, each of the three pullers' machines lost power once, and there were four real partitions of 15 s.

| Commit | Store machines | Result |
|---|---|---|
| b1b85d7 | 3 of 6 cores | Invalid: a power loss took a saved disk, the lab gave up on that puller, and lag was 200 s at the end |
| 2e0ded1 | 3 of 6 cores | Failed: one subscription stopped at 126 s and never caught up |
| 2e0ded1 less 38d2ad0 | 6 of 4 cores | Failed: 29 of 30 standing subscriptions were fresh as the faults ended, one took 55 s, and the analyst had its snapshot but was not live |
| 42b801f, cut to 240 s and three real faults | 6 of 8 cores | Failed: the analyst had 97% of its snapshot. The worst standing lag was 36 s |

In the first, feeds restarted 17 s after the place where most of their readers had stopped, since other subscriptions had carried on.
With the analyst's replay, 94,868 history reads were queued. 38d2ad0 therefore resumed each slice from its own readers' positions. The second run has that change
and was worse: a restarted puller caught up from 90 s back, and at the end 66,477 history reads held 78 slots while the analyst's pages held 184.
The third lacks it, but also had more store machines, so these runs do not settle it. The fourth has the later rule of 6049056. A small test with both copies of a slice killed showed no difference,
because the third puller took over within 10 s.

What is certain is that a standing subscription which falls to history reads at this size can need minutes, and that no analyst went live among the faults.
In each ten-minute run the scan cap was also passed outside the periods that the check excuses: 13 on a node, where 9 are allowed.

## From 2 pullers to 16

Each puller had a 2-core machine, tunnel included, and those machines were the limit: 80 to 99% busy at the failing rates.
This is `scale-out.yaml` at 2e0ded1, with lag p99 over 30 s.

| Pullers | Passed | Failed |
|---|---|---|
| 2, a fast pair | 250,000/s (0.60 s) | 300,000/s (6.3 s) |
| 2, a slow pair | 200,000/s (0.83 s) | 225,000/s (1.8 s) |
| 2, a third pair | Not tried lower | 250,000/s (2.7 s) |
| 16, those six among them | 1,400,000/s (0.88 s) | 1,600,000/s (1.9 s); 1,800,000/s (1.6 and 6.6 s); 2,000,000/s (3.4 s) |

That is 5.6 times the fast pair and 7.0 times the slow one, against a goal of 6.4 and an ideal of 8. Slices are even, so the slowest machine sets the rate.

The scenario changed twice before these runs. At first it measured from 5 s after a cold start at the full rate, and the fast pair passed 300,000/s.
Then it started at a low rate, and every run failed on a backlog in the first 5 to 25 s, which I put down to the standbys' registrations. It now measures from 30 s.

At 400,000/s one pair took four nodes for dead, registered again, and broke the scan cap: 14 on a node, where 8 are allowed.

## Ten times Larkspur

`tenfold.yaml` has not been run. By the figures above it needs over 650 cores, and about 260 could be had.
A fifth of it (120 nodes, a million shards, 800,000 changes a second, 61 subscriptions) ran on ten 8-core pullers, twice its share, and failed:

- Subscriptions to the densest keys stalled for up to 16 s after the first leader changes. The cause was not found.
- The analyst had nearly all its snapshot at 190 s, and was not live. Its status put half of the first 41 s down to waiting for its consumers.

So the largest size that passed on separate machines is Larkspur's own.
