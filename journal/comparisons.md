# Against the last release and the first version

These are the runs behind [the manual's comparisons](../docs/performance.md). Each pair of builds ran in turn, older first, on a fresh machine of 32 AMD EPYC cores, with no warm-up. No run is left out.
Each build has its own lab, since the Go client's protocol changed. The newer stand-in takes a third less CPU or better, so the newer pullers have a quieter machine. How much that gives them was not measured.

## Pullers fail

`pullers-fail.yaml`, on seeds 5301, 7411 and 7412. The second had been used [before](second-copies.md#the-main-job), and the third never.

| | `9638e84` | `171587d3` |
|---|---|---|
| Checks that failed, of 11 | 4, 4, 4 | None |
| Lag p99, 10 to 130 s | 10.33, 7.82, 8.51 s | 3.58, 3.57, 3.65 s |
| Go consumers', 10 to 190 s | 9.55, 7.24, 7.93 s | 1.82, 2.28, 1.85 s |
| Longest lag | 11.34, 8.79, 9.72 s | 4.70, 4.54, 4.68 s |
| Go-live over the floor | 1.551, 1.434, 1.489 | 1.380, 1.289, 1.379 |
| Pullers' CPU | 1,169, 1,126, 1,155 s | 1,112, 990, 1,072 s |
| Consumers' CPU | 1,245, 1,247, 1,272 s | 1,036, 995, 1,030 s |
| The store's CPU | 1,982, 1,900, 1,968 s | 1,345, 1,247, 1,329 s |
| Bytes from the store | 54.2, 52.1, 53.0 GB | 77.3, 76.1, 76.8 GB |

Two margins are thin: 2 s on go-live, and 0.3 s on the longest lag, which is always that of a stream through a gateway.

## The first version

`larkspur.yaml` on [one puller of eight cores](baseline.md), with seeds 1, 8821 and 8822. In the older build's third run the host withheld 126 core-seconds, and in the others under 7.

| | `fe57433` | `6d5a644d` |
|---|---|---|
| Checks that failed, of 15; all are goals | 5, 3, 3 | None |
| Lag p99 | 1.00, 0.68, 0.74 s | 0.51, 0.52, 0.53 s |
| Longest lag | 1.73, 1.03, 1.22 s | 0.65, 0.61, 0.66 s |
| Row latency p99 | 141, 72, 125 ms | 36, 36, 36 ms |
| Go-live | 123.1, 121.6, 124.6 s | 107.7, 107.8, 107.7 s |
| The puller's CPU | 756, 719, 772 s | 486, 509, 509 s |
| Consumers' CPU | 593, 583, 629 s | 473, 497, 488 s |
| The store's CPU | 1,182, 1,159, 1,260 s | 649, 696, 696 s |
| Peak memory | 3.70, 3.24, 3.56 GiB | 2.29, 2.29, 2.56 GiB |

## One copy

`larkspur.yaml` on three pullers, with seeds 1, 8831 and 8832. The newer build has `--hot-standby=no`, which was the older one's default. All six runs pass every check.

| | `9638e84` | `b1adc077` |
|---|---|---|
| Pullers' CPU; the goal is 470 s | 1,030, 958, 930 s | **697, 677, 654 s** |
| Consumers' CPU; the goal is 450 s | 910, 820, 794 s | **577, 554, 549 s** |
| The store's CPU | 1,231, 1,149, 1,103 s | 768, 735, 725 s |
| Lag p99 | 0.51, 0.51, 0.51 s | 0.51, 0.51, 0.52 s |
| Longest lag | 1.41, 0.62, 0.56 s | 0.63, 0.65, 0.73 s |
| Row latency p99 | 32, 24, 23 ms | 33, 33, 33 ms |
| Go-live | 109.1, 107.7, 107.3 s | 107.5, 107.3, 107.2 s |
| Core-seconds that the host withheld | 300, 98, 27 | 20, 4, 2 |

The host was harder on the older build, so the gain of 29% by the medians may be a little high.
The manual's figures with second copies, 845 to 869 s, are from earlier runs on another machine, which `379a78d8` recorded.

## Recoveries that never end

`starvation.yaml` ran whole, on two shared cores of a busy machine. All six runs pass every judged check.

| | `9638e84` | `6ea108f8` |
|---|---|---|
| The snapshot is live at | 195, 195, 196 s | 198, 190, 188 s |
| The bystander's lag p99 | 0.53, 0.37, 0.32 s | 0.21, 0.18, 0.17 s |
| That of the subscription whose leaders change, which is not judged | 26.1, 25.2, 27.5 s | **29.7, 28.5, 28.3 s** |
| The puller's CPU | 326, 356, 310 s | 262, 289, 196 s |

`real-size.yaml` was not compared, since three pairs take an hour and a half.

## Three times Larkspur on one machine

**`threefold.yaml` never got past its cold start,** on `b075f32f` or `1eb92020`, with `--set wall_limit_s=265`. In the first pair, the slowest subscription was 211 and 130 s behind when the lab's own process was killed.
Their directories stayed behind, so the other four runs filled the disk within 90 s, and show nothing.
