# A seventh of extremes/hot-range.yaml for one puller: 100 MB/s of wide rows, of which 60 fall on four shards.
name: wide-slice
seed: 1
duration_s: 20
drain_s: 20
wall_limit_s: 120
store:
  nodes: 4
  shards: 4001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 1001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [1001, 1005], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [1005, 4001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 2
pullers: {count: 1, cores: 2, memory_gib: 4, disk_gib: 4}
tables:
  - {name: shop.documents, range: [1, 4001], count: 4}
writes:
  - {id: spread, range: [1, 4001], changes_per_s: 10000, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: hot, range: [1001, 1005], changes_per_s: 15000, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 4001], parts: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: standing, window_s: [5, 20], stat: p99, under_s: 2, basis: goal}
