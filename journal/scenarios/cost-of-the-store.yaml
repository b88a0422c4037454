# Two million shards and a million changes a second at once. One subscription keeps the pullers' own work light,
# so that the store's cost is measured and not a collapse. See journal/lab-tape.md.
name: cost-of-the-store
seed: 6101
duration_s: 24
drain_s: 10
wall_limit_s: 200
store:
  nodes: 200
  shards: 2000000
  data:
    - {range: [0, 800000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [800000, 801200], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [801200, 2000000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 3, cores: 4, memory_gib: 8, disk_gib: 8}
writes:
  - {id: shop, range: [0, 2000000], changes_per_s: 1000000, zipf_s: 0.8, delete_share: 0.03, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 2000000], parts: 6}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
