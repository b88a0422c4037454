# The final runs

[performance.md](../docs/performance.md) has the figures. This page has where each came from, and the runs that gave none.
`d2f0fa74` differs from the last commit of the product, `bc63ffc3`, only in two fixes: one to sinks, and one to replays of withheld tables. No scenario here has either.

| Scenario | Builds | Seeds | Machine | The host withheld |
|---|---|---|---|---|
| `larkspur-tables.yaml` | `ef3b092d` and `d2f0fa74`, in turn | 7711 to 7713 | A | 1 to 5% |
| `pullers-fail.yaml` | The same | 7701 to 7703 | B | 11% in the first pair, and then none |
| `larkspur.yaml` | The same | 7701 to 7703 | C | None |
| `larkspur.yaml` on one puller | `bc63ffc3` | 7721 | A | 4% |
| `extremes/many-tables.yaml`, `larkspur-zones.yaml`, `pullers-fail-tables.yaml` | `bc63ffc3` | 7723, 7724, 7725 | A | Under 1% |
| `slow/lossy-puller.yaml` at 20% | `e8f18c1c` on A, and `31c0d053` | 3512 on A | | 3% on A |
| `zone-lost.yaml` in zones, with shared cores | `e8f18c1c` | 6401, 6403 | A | 3% |

The first version's figures are from [an earlier comparison](comparisons.md). The other marked ones are in [where the time goes](where-the-time-goes.md), [lost backlogs](lost-backlogs.md), [blocks and DDLs](blocks-and-ddls.md) and each destination's page.

## Runs that failed or gave no figure

| Run | What happened |
|---|---|
| `pullers-fail.yaml`, seed 7703 | It kept its promises, but `risk-0` lagged 5.1 s, and missed two goals that `ef3b092d` met. That was not traced |
| `slow/lossy-puller.yaml` on A | `over_capacity` failed: the lab's record did not confirm 4 claims of 40 |
| `zone-lost.yaml` without zones, seed 6402 | The pullers' logs filled A's disk of 24 GB, and the stand-in ended. Five more seeds were planned, and gave way to other runs. So it passed two runs, where eight were wanted |
| `extremes/hot-range.yaml`, seed 7722 | A node of the stand-in ended. The pullers may take 48 GiB of disk there, and their logs say that the disk was full again |

`ef3b092d` opened 112,000, 56,000 and 406 streams in `pullers-fail.yaml`, and this release 389 to 409. The rest were probably reads of history, [after a log was lost](lost-backlogs.md).
