# Small pullers that never caught up

## The problem

The history check gives even seeds pullers of 64 MiB, two scan slots a node and about forty consumers. One row in ten thousand has 5 MiB.
Seeds 2036, 4056 and 5026 broke `delivered`, and others were not fresh two minutes after the last fault. We suspected the collector, and had not looked.

We made the pullers log each leg's end, each read, and the heap every two seconds. That showed three causes.

| What we saw | Cause |
|---|---|
| Half of all CPU in the collector, twelve collections a second, and a live heap of up to 165 MiB under a runtime limit of 52 | Stacks and the runtime's own records take about 20 of those 52. From 30 MiB of live heap on, it collected without pause and freed nothing. A history read of 6 ms took 45 |
| Up to 6,500 legs a minute, each cancelled after about a second with nothing delivered | The collector made the pullers crowded. A crowded puller's estimate swings several-fold as pieces move, so they all moved again, and lost their places in every queue |
| Up to 55 MiB in copies of one row | Jobs that shared a read of history each built their own page from it, in two buffers |

## The options

Seconds until fresh, or what broke. One run each, two at a time on machines of eight cores. Each row adds to those above it, unless it says otherwise.

| Build | 2036 | 4056 | 5026 | 3044 |
|---|---|---|---|---|
| As it was | Not fresh | Not fresh | | |
| A leg is given as long as another puller asks for, before it moves | **`delivered`** | **`delivered`** | | |
| A trial: no memory limit for the runtime | 26 | 28 | 13 | 33 |
| The same trial, with eight times the memory for pages | 52 | 18 | 14 | 59 |
| Instead of the trials, one result for all who share a read | Not fresh | Not fresh | | |
| **The runtime's limit is at least 16 MiB above what is live** | 26 | 22 | 8 | 56 |
| The same with 32 MiB | 32 | 40 | 17 | 62 |

So the collector was what mattered, and more memory for pages was not. The other two changes stay for what they did to their own figures: the first cut a run's legs from 27,000 to 7,700,
and the second its highest live heap from 287 to 131 MiB.

## The choice

Held to less than it needs, the runtime passes its limit anyway, and takes the processors that would have sent the backlog. So the limit now gives way, by at most 16 MiB over what is live.
That fits between the heap's share and `--memory-limit` from about 128 MiB on. Below that, a puller can now pass its limit where it used to stop working.

A shared read of history makes one result, in pages of 64 KiB or of one larger row. Each job takes its own changes from it as its consumer is ready. The result may fill the memory of all its readers,
and they all stop at the same key, so they read on together. Readers with and without previous values no longer share, since stripping those would copy every large row again.

### Snapshots in line

Seed 90021 has 300 snapshots waiting for one node. No estimate counts that wait, so each seemed a second or two from fresh, and still moved twice a second. Now each leg that brings a newcomer no page
gets as long as the piece had already waited. Alone on one machine, a run went from 127,000 legs and not fresh in 114 s to 36,000 legs and fresh in 65 s; the second build was ten minutes newer in other ways too.
Beside another run, on another machine, it still broke `delivered`.

### The seeds that were left unexplained

| Seed | Now, on eight cores | Why it is slow |
|---|---|---|
| 100, with 150 s of faults, 24 writers and 240 shards | Passes. It has caught up about three minutes after the last fault | Every shard ends on one node, whose two slots were 64 to 73% busy. The rest is handovers on a machine that ran another seed too |
| 60018, with 3,000 shards | Passed once and broke `delivered` once, each time beside another run | Its busiest node's two slots were 88 to 90% busy for minutes |
| The campaign's 80 | Fails, three times of three | Every shard ends on one node, which can read 30 pages a second and does. Since the campaign has had rolling snapshots too, about 1,600 are left at the last fault: 53 s, where the check allows 30 |

## What we got wrong

- We first meant to cure the slots' waste, since a history page held 32 KiB. The two trials took four minutes, and showed that it was not the cause.
- A first draft put a large row in the page before its own when it ended a read. A reader that began at that row would have lost it. We found it by reading, and the tests now have such rows.
  That draft also broke `replay` once, in seed 4056, which we first put down to the log. Its trace shows jobs stalled between those two pages, and the 5 MiB row read again a second later.
- With the store's clock seven minutes behind, a scan that a change in place had added was said to have waited ten minutes after three.

## What is left

- Every leg that reads a large row from the log may still copy it. With such rows a puller of 64 MiB has had 107 MiB of live heap.
- Seeds whose holds lapse after 4 s take up to a minute, since their snapshots are outlived and begun again.
