# Deliver at commit, or sorted at the watermark

## The problem

Consumers need each key's changes in order. The usual way is to hold changes until the watermark passes them, and sort.
But a key's lock already serializes its commits, so a live feed is in order as it comes. The question is what sorting would cost.

## The options

- **At commit** (`28156c0`): a change goes out with its block, every 15 ms. Only catch-ups are held and ordered.
- **Sorted** (`ef620ca`): each leg holds references into the log until its own shards are resolved, and sends the changes in commit order.
  It has no spill, which a real one would need. A sorter shared by subscriptions could use less CPU, but would not deliver sooner than the store resolves.

The method is in [scheduler.md](scheduler.md#how-these-pages-were-measured). Each pair of runs shared a machine. Latency is p99, from commit to first receipt.

## During a scan

A fifth of Larkspur, seeds 2 and 3.

| | At commit | Sorted |
|---|---|---|
| Row latency, ms | **36, 35** | 627, 573 |
| Lag p99, s | 0.64, 0.63 | 0.67, 0.63 |
| Pullers' CPU, s | 406, 380 | 443, 424 |
| Store's CPU, s | 294, 272 | 311, 290 |

## Beside a long transaction

[longtxn.yaml](scenarios/longtxn.yaml), seeds 1 and 2: ten rows stay locked for 30 s.

| | At commit | Sorted |
|---|---|---|
| Row latency before it, ms | **36, 35** | 252, 243 |
| Meanwhile, a small subscription over those rows | **30 ms, 27 ms** | 30.3 s, 30.1 s |
| Meanwhile, a wide one over them | **31 ms, 26 ms** | 28.4 s, 27.8 s |
| Meanwhile, one elsewhere, ms | **30, 26** | 412, 492 |
| Lag, maximum, s | 30.1, 30.2 | 31.0, 30.9 |
| Largest puller, MiB, of 1,024 allowed | **646, 650** | 861, 861 |
| Pullers' CPU, s | 135, 109 | 150, 120 |
| Store's CPU, s | 105, 80 | 105, 78 |

861 MiB is where the collector's memory limit holds a puller, so it understates what sorting wanted.

## The choice

Deliver at commit. Rows arrive 7 to 17 times sooner, and a thousand times sooner beside a long transaction. Sorting cost 9 to 12% more CPU,
which is less than expected, and during the scan about half of that may be the machine. Latency decides it.

The price is that different keys are not in commit order, so a consumer that wants whole transactions buffers to the watermark itself.
And when the store does invert one key's commits, the stream must rewind.
