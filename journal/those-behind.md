# Those who are behind give way

## The problem

Most consumers stop for a minute, a puller is lost in a scan, and they return together. On a sixth of `two-million-shards.yaml`, `db71d80d` gave the others a lag p99 of 38 s. Three of those who returned were further behind 95 s later.
That run filled the lab's two cores, so it shows only the kind of failure. Reading the code gave five ways in which the late delayed the fresh:

| Cause | Now |
|---|---|
| An heir registered a slice from where three quarters of its readers were. With most away, the fresh waited for a minute of catch-up that passed no gate | The keys of the freshest readers start within 10 s of those |
| Only a newcomer's reads were counted against the CPU. History of quiet shards has hardly any bytes, so the gate's floor let through two cores of it | Every read counts |
| Consumers on overlapping keys each read the store. Sharing at the slot is lost as soon as one job falls a window behind another | Like orders are gathered into one refill |
| A leg that was behind could always send at its live rate, however full the puller | On a crowded puller that share is cut, to an eighth at most |
| Priority counted for nothing among established streams | It orders their reads and sends. While a leg is late on a crowded puller, lower priorities are cut too |

Counting reads would have made catching up slow, since the gate took about ten seconds to leave its floor after a takeover. It now compares the CPU in use with what was in use when a queue last stood, and grows by how much is idle.

## The runs

`overload/mass-return.yaml`, with each puller on one core and the lab on three. Each figure is one run.

| Build | Longest lag of the others | Their p99 | Those who return are fresh after |
|---|---|---|---|
| `db71d80d` | 6.9 s | **5.8 s** | **13 s** |
| All five changes; the host withheld 8% | 5.0 s | 3.9 s | **35 s** |
| The same, with the later work on lateness and placement | 4.8 s | 3.7 s | **41 s** |

The others' longest lag is the takeover of 83,000 shards on one core. From the return on, their p99 was 1.26 to 1.40 s in all three.
`laggards-together.yaml` was live at 37.5 s, against 39.0 s on `db71d80d`. `starvation.yaml` passed, with a longest wait of 182 s. The full size was not played.

**This is a trade.** A catch-up that comes with a registration costs nothing more for a quiet shard, while a read of history costs about 180 µs for each. So the old rule did less work in all, and put it in front of the fresh.
Its harm grows with the rate and with the absence, and the new rule's cost only with the shards. With a second copy that is older than the absence, neither applies.

## Options that were not built

| Option | Why not |
|---|---|
| Start every key at the freshest reader of its slice | One subscription to one shard would send all others to the store for the whole slice, whenever a dead node had held them back |
| Start far back where that is cheap | An heir with no copy knows no rates |
| Run the CPU's controller in cores, with a price for each byte | Prices differ fivefold between a replay and a page. By arithmetic, cheap work then gets under half of what is free, and dear work oscillates |
| Hold a gathering open while an overlapping refill runs | A hung node in that refill would hold up consumers that do not need it |
| Read many shards' history on one stream | Probably a third of the cost. It needs a real TiKV to show how withdrawals on a shared stream behave |

## Priorities

`high` has half of a core with twelve others in `overload/high-stays-fresh.yaml`. In a fivefold burst its lag peaked at 2.7 s and theirs at 13 s, and all were fresh 15 s after it.

The first build made `known/merged-stream-starves-first.yaml` far worse once its heavy stream was `high`: 22 s of lag. The 1,550 small legs that gave way lost their rests, and the gate counted only their few bytes, so they sent more messages than before.
With their rests kept and each send counted, that stream's lag peaked at 3.9 s.

If the feed itself does not fit, [all but the `high` lag together](bugs/full-feed-delays-every-priority.md).

## Links

Three ran at a time on five cores, one run each. "Before" is the same tree without these changes.

| Scenario | Before | After |
|---|---|---|
| `links-shrink` | **One stream 98 s behind,** and live at 127 s | Passes: longest lag 44 s, live at 92 s |
| `uneven-links`: live after | 44.1 s | 44.1 s beside it, and **65.8 s** on busier cores |
| `thin-links`, `inbound-bound`, `wide-fan-out` | Not run | Pass, with every goal |

### Moves behind full links

Later runs of `links-shrink` were fresh only 90 to over 110 s in, and `db71d80d` at 100 s. No watermark moved for 40 s, though the links were full.
Heirs took slices from living owners, whose connections starve by turns while the median node seems fresh. And the coordinator moved slices, since an echo's queue was blamed on each direction by turns and so some puller always seemed to have room.

| Build, on a host that withheld up to a quarter | Fresh at |
|---|---|
| As it was | 95, 105, 110 s, and once not by 110 |
| An heir with a full link declines | Over 110 s, twice |
| And a link stays over capacity for 4 s | Over 110 s |
| No heir takes a slice from a living owner | Over 110 s: the coordinator moved slices |
| Nor does the coordinator, as a bound | 80 s |
| The second and third, with both directions blamed, and established legs spared the newcomers' small messages | **85 and 80 s** |

We first took the heirs for the whole cause. Either kind of move is enough to lose the gain, so no single change showed any.
