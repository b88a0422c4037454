# Admitting a snapshot

## The problem

Every shard's scan must start within ten minutes of acceptance, or the subscription must be told why not. No order of tasks can do
that once the busiest node has more than ten minutes of slot time queued: 7,500 shards on 6 slots need 101 s at 81 ms each, and 96 minutes
at the 4.6 s that a 96 MiB shard takes at 21 MiB/s. So create has to know the shards on each node, and still answer quickly.

## Counting the shards

Measured against the lab's placement process for `larkspur.yaml`, in one process with `GOMAXPROCS=6`, three creates each:

| Route look-ups | Create over 450,000 shards | Over 10 shards |
|---|---|---|
| One after another | 1.44 to 1.51 s | 7 to 9 ms |
| 4 slices at once | 0.50 to 0.52 s | 7 to 8 ms |
| 16 slices at once | 0.37 to 0.40 s | 8 to 12 ms |

The look-ups are cut at the layout's slices, since those are the only keys known to divide the shards evenly before they are counted.

The count is kept with the subscription as a census: shards by node, and at most 1,024 keys with the number of shards before each.
It cuts the parts, and it turns a position, which is key ranges, into shards done and held back. Any puller can therefore report
progress without asking the placement server, also after every consumer and puller has restarted.

## Other snapshots

Two rules were considered, by arithmetic alone, for ten shards behind five scans of 450,000 shards at 4.6 s:

| Rule | Forecast |
|---|---|
| Queue behind everything unfinished | 8 hours, paced |
| Take turns: each rival gets one shard ahead of each of ours | 4.6 s |

The scheduler serves snapshots of like size oldest first, and lets sizes take turns, so the forecast does both: the first rule within a factor of about eight, and the second across.
Its exact form visits every rival, which would make 50,000 creates quadratic. The catalog draws up the line with running sums, and reuses it for 2 ms for each hundred subscriptions.
It takes every rival to be spread evenly over the nodes.

## Choices

- Pacing is computed at each status call and never stored. The first scan of a cluster has no measured cost, and a stored verdict would stay wrong.
- A snapshot with no consumer yet counts as a rival, since its consumer may connect at any moment. A paused or failed one does not.
- A create of up to 32 shards waits at most 0.2 s to hear from the pullers, once a second. Otherwise one frozen puller would add a second to each.

## What was wrong at first

- The time before the first consumer connected was charged to the store, so a 101 s scan opened an hour late would have been called paced.
  The first takeover is now recorded. A later gap between consumers is still charged to the store.
- An export listed a subscription's ranges three times: in the spec, the parts and the unscanned keys. One of a million ranges could be
  created and exported, but not imported. Parts are now exported as spans.
