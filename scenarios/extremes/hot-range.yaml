# 700 MB/s of wide rows on 12 cores. Of those, 400 fall on 16 adjacent shards, and jump to other shards twice in a scan.
# `lake` and the newcomer read the hot shards. The others do not, and must not notice.
#
# 175,000 changes a second of 4,000 bytes come in once, or twice with second copies, and 1.4 to 1.6 GB/s go out.
# At the 0.43 GB that a puller moves in and out for each second of CPU, that is under 4 cores, and the scan 0.5.
# A puller with all of a hot range needs 1.9 cores for it. The scan is 16 GB, with a floor of 71 s.
name: hot-range
seed: 1
duration_s: 150
drain_s: 30
wall_limit_s: 300
store:
  nodes: 30
  shards: 200001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 40001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [40001, 40017], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [40017, 100001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [100001, 100017], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [100017, 140001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [140001, 140017], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [140017, 200001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 3, cores: 4, memory_gib: 8, disk_gib: 16}
tables:
  - {name: shop.documents, range: [1, 200001], count: 200}
writes:
  - {id: spread, range: [1, 200001], changes_per_s: 77000, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: monday, range: [40001, 40017], changes_per_s: 103000, delete_share: 0.03, txn_ms: 20}
  - {id: tuesday, range: [100001, 100017], changes_per_s: 0, delete_share: 0.03, txn_ms: 20}
  - {id: wednesday, range: [140001, 140017], changes_per_s: 0, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 200001], parts: 4}
  - {id: cache, by_name: true, count: 4, range: [150001, 170001], stride: 10000}
  - {id: fraud, by_name: true, count: 3, range: [41001, 46001], stride: 50000}
  - {id: billing, by_name: true, count: 2, range: [60001, 70001], stride: 50000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [0, 150001], start: rolling, parts: 4}
  - {at_s: 30, do: set_write_rate, stream: monday, changes_per_s: 0}
  - {at_s: 30, do: set_write_rate, stream: tuesday, changes_per_s: 103000, for_s: 35}
  - {at_s: 65, do: set_write_rate, stream: wednesday, changes_per_s: 103000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [0, 150], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 150, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [lake], window_s: [0, 150], stat: p99, under_s: 3.5, basis: goal}
  - {check: lag, subs: [cache, fraud, billing], window_s: [0, 150], stat: p99, under_s: 2, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.5, basis: goal}
