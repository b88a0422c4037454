# ../../scenarios/zone-lost.yaml at full size, cut to 103 s. The new leaders are elected at 37 s, and the zone wakes at 85 s.
name: zone-lost-short
seed: 5311
duration_s: 103
drain_s: 1
wall_limit_s: 380
store:
  nodes: 60
  shards: 500000
  data:
    - {range: [0, 200000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200000, 200300], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200300, 500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 6
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
  stream_timeout_s: 3
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 15
  routing_stale_ms: 200
pullers: {count: 6, zones: 3, cores: 3, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: till, range: [20000, 30000], clients: 8, changes_per_s: 1000, zipf_s: 0.9, delete_share: 0.05, txn_rows: 3, txn_ms: 0}
subscriptions:
  - {id: search, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 5, range: [0, 400000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 6, range: [10000, 60000], stride: 80000, via: gateway}
timeline:
  - {at_s: 8, do: create_subscription, id: analyst, range: [25000, 475000], start: snapshot}
  - {at_s: 15, do: pause_node, nodes: [0, 20], for_s: 70}
  - {at_s: 15, do: pause_puller, pullers: [0, 3], for_s: 70}
  - {at_s: 15, do: pause_placement, for_s: 7}
  - {at_s: 15, do: kill_consumer, subs: [cache-0, billing-1], for_s: 18}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [67, 103], stat: max, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: retry_rate, per_shard_per_s: 2, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: standing, by_s: 52, basis: goal}
