# About what one of three pullers does in Larkspur, less its standby copies, so that it fits on eight cores.
name: third
seed: 1
duration_s: 60
drain_s: 15
wall_limit_s: 140
store:
  nodes: 36
  shards: 166000
  data:
    - {range: [0, 66000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [66000, 66100], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [66100, 166000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
  scan_slots_per_node: 4
  initial_setup_ms: 80
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 1, cores: 4, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 166000], changes_per_s: 133000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 100000], stride: 22000}
  - {id: cache, count: 10, range: [0, 33000], stride: 14700}
  - {id: fraud, count: 5, range: [6600, 10000], stride: 33000}
  - {id: risk, count: 5, range: [0, 133000], stride: 8000, pieces: 170, cover: 0.1}
  - {id: billing, count: 6, range: [3300, 20000], stride: 26000, via: gateway}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, range: [10000, 80000], start: snapshot}
  - {at_s: 15, do: split, range: [0, 166000], shards: 2000, parts: 2, over_s: 30}
  - {at_s: 15, do: move, range: [0, 166000], shards: 2000, over_s: 30}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: standing, window_s: [5, 55], stat: p99, under_s: 0.75, basis: goal}
  - {check: row_latency, subs: standing, window_s: [5, 55], stat: p99, under_s: 0.05, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.2, basis: goal}
