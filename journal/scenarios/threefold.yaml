# Three tenths of tenfold.yaml. Subscriptions keep their size, so fan-out stays 5.5.
name: threefold
seed: 5
duration_s: 170
drain_s: 20
wall_limit_s: 330
store:
  nodes: 180
  shards: 1500000
  data:
    - {range: [0, 600000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [600000, 600900], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [600900, 1500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 20, cores: 8, memory_gib: 6, disk_gib: 6}
writes:
  - {id: shop, range: [0, 1500000], changes_per_s: 1200000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 12, range: [0, 300000], stride: 109090}
  - {id: cache, count: 30, range: [0, 100000], stride: 48275}
  - {id: fraud, count: 15, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 15, range: [0, 400000], stride: 78571, pieces: 500, cover: 0.1}
  - {id: billing, count: 18, range: [10000, 60000], stride: 84000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [75000, 1425000], start: snapshot, parts: 4}
  - {at_s: 20, do: change_leaders, range: [0, 1500000], shards: 6000, over_s: 1}
  - {at_s: 30, do: split, range: [0, 1500000], shards: 30000, parts: 2, over_s: 60}
  - {at_s: 30, do: move, range: [0, 1500000], shards: 30000, over_s: 60}
  - {at_s: 100, do: change_leaders, range: [0, 1500000], shards: 6000, over_s: 1}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 170, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 1, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.3, basis: goal}
