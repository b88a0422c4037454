# The store of ../../scenarios/threefold.yaml starts at a third of its writes, has them all for 50 s, and falls back. Nothing is scanned.
name: threefold-for-a-minute
seed: 5305
duration_s: 120
drain_s: 5
wall_limit_s: 330
store:
  nodes: 180
  shards: 1500000
  data:
    - {range: [0, 600000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [600000, 600900], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [600900, 1500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, cores: 4, memory_gib: 8, disk_gib: 16}
writes:
  - {id: shop, range: [0, 1500000], changes_per_s: 400000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 12, range: [0, 300000], stride: 109090}
  - {id: cache, count: 30, range: [0, 100000], stride: 48275}
  - {id: fraud, count: 15, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 15, range: [0, 400000], stride: 78571, pieces: 500, cover: 0.1}
  - {id: billing, count: 18, range: [10000, 60000], stride: 84000, via: gateway}
timeline:
  - {at_s: 5, do: set_write_rate, stream: shop, changes_per_s: 1200000}
  - {at_s: 55, do: set_write_rate, stream: shop, changes_per_s: 400000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
