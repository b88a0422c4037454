# Outages at Larkspur's load that end before any shard fails over. The streams to the nodes should just carry on.
name: brief-outages
seed: 34
duration_s: 70
drain_s: 15
wall_limit_s: 160
store:
  nodes: 60
  shards: 500000
  data:
    - {range: [0, 200000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200000, 200300], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200300, 500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, cores: 4, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 5, range: [0, 400000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 6, range: [10000, 60000], stride: 80000, via: gateway}
timeline:
  - {at_s: 15, do: pause_node, nodes: [18, 19], for_s: 2}
  - {at_s: 40, do: partition, pullers: [0, 1, 2], nodes: [0, 30], direction: both, for_s: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  # Each costs its own length, and at most as much again or 2 s.
  - {check: lag, subs: standing, window_s: [15, 40], stat: max, under_s: 4, basis: goal}
  - {check: lag, subs: standing, window_s: [40, 70], stat: max, under_s: 8, basis: goal}
