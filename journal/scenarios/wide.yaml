# Many nodes and pullers with little work, to show what their numbers alone cost. Vary store.nodes and pullers.count.
name: wide
seed: 5
duration_s: 20
drain_s: 15
wall_limit_s: 120
store:
  nodes: 600
  shards: 120000
  data:
    - {range: [0, 120000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
pullers: {count: 24, cores: 2, memory_gib: 2, disk_gib: 1}
writes:
  - {id: shop, range: [0, 120000], changes_per_s: 100000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 24, range: [0, 5000], stride: 5000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 1, basis: goal}
