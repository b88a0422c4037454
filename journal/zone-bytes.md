# Keeping bytes in their zone

## The problem

Clouds charge about two cents for each GB between zones. In `larkspur-zones.yaml` a changed byte crossed 8.1 times, and each crossing costs $3,700 a month there.
[A tenth of it](scenarios/larkspur-zones-tenth.yaml) shows where, on four cores:

| Hop | Measured | Why | The least with today's ownership | The least of any design |
|---|---|---|---|---|
| Store to pullers | 3.98 | A feed is three times its changes, there are two copies, and two thirds of the leaders are elsewhere | 4, or 2 with one copy | 0: follow each shard in its leader's zone |
| Pullers to consumers | 4.09 | About six readers for each change, two thirds of them elsewhere | 0 | 0 |
| Among pullers | 0.47 | The same, for streams that a puller merges | 1: two zones have a copy, and the third needs one | 2: once to each other zone |
| All | 8.54 | | 5, or 4 with one copy | 2 |

## The options for live changes

| Option | Crossings, by arithmetic | Verdict |
|---|---|---|
| Read the second copy if it is near | 4 + 2.2 | Built. Alone it only just saves a quarter, and still grows with the consumers |
| A third copy, from the store | 6 | No: a feed costs 2, which is what it saves. The store would work half as much again |
| The third zone mirrors the owner's log | 4 + 1 | No: legs need the feed's frontiers, gaps and shards too, so it is a second kind of feed |
| A proxy in the third zone, whose legs share a dictionary | 4 + 1 | Built. It knows nothing of changes but their bytes, so the owner's legs keep every promise as before |
| The same, with zstd and a long window in place of a dictionary | | Not tried. It needs all legs on one ordered connection, and its fast levels skip over bytes that look random |
| Always a proxy, and never the second copy | 4 + 2 | No, but it is what an heir falls back to |
| Feeds through a puller in the node's zone, which drops the repeated values | 1.7 + 1 | No: that puller's death would break both copies of a third of the shards |
