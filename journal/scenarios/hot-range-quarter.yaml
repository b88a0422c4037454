# A quarter of extremes/hot-range.yaml, for five cores. It starts, and misses its lag: journal/wide-rows.md.
name: hot-range-quarter
seed: 1
duration_s: 40
drain_s: 10
wall_limit_s: 130
store:
  nodes: 8
  shards: 50001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 10001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [10001, 10005], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [10005, 25001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [25001, 25005], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [25005, 50001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 3, cores: 1, pinned_cores: 1, memory_gib: 2, disk_gib: 3}
tables:
  - {name: shop.documents, range: [1, 50001], count: 50}
writes:
  - {id: spread, range: [1, 50001], changes_per_s: 6000, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: monday, range: [10001, 10005], changes_per_s: 25750, delete_share: 0.03, txn_ms: 20}
  - {id: tuesday, range: [25001, 25005], changes_per_s: 0, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 50001], parts: 4}
  - {id: cache, by_name: true, range: [40001, 45001]}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, by_name: true, range: [0, 37001], start: rolling, parts: 4}
  - {at_s: 15, do: set_write_rate, stream: monday, changes_per_s: 0}
  - {at_s: 15, do: set_write_rate, stream: tuesday, changes_per_s: 25750}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
