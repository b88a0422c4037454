# ../zone-lost.yaml at a twentieth of the size, for four cores. The new leaders are elected at 37 s.
name: zone-lost-small
seed: 5312
duration_s: 130
drain_s: 20
wall_limit_s: 220
store:
  nodes: 6
  shards: 25000
  data:
    - {range: [0, 25000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 6, zones: 3, cores: 2, memory_gib: 1, disk_gib: 2}
writes:
  - {id: shop, range: [0, 25000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: till, range: [1000, 1500], clients: 2, changes_per_s: 100, zipf_s: 0.9, delete_share: 0.05, txn_rows: 3, txn_ms: 0}
subscriptions:
  - {id: search, count: 2, range: [0, 15000], stride: 10000}
  - {id: cache, count: 4, range: [0, 5000], stride: 6666}
  - {id: fraud, count: 3, range: [1000, 1500], stride: 9000}
  - {id: risk, count: 2, range: [0, 20000], stride: 5000, pieces: 50, cover: 0.1}
  - {id: billing, count: 3, range: [500, 8000], stride: 8000, via: gateway}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, range: [1250, 23750], start: snapshot}
  - {at_s: 15, do: pause_node, nodes: [0, 2], for_s: 60}
  - {at_s: 15, do: pause_puller, pullers: [0, 3], for_s: 60}
  - {at_s: 15, do: pause_placement, for_s: 7}
  - {at_s: 15, do: kill_consumer, subs: [cache-0, billing-1], for_s: 18}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [67, 130], stat: max, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: retry_rate, per_shard_per_s: 2, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 130, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: standing, by_s: 45, basis: goal}
