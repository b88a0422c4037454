# threefold on six pullers of two cores. In the scan one is throttled, and another loses power and comes back empty.
# On one machine a pause stands for the loss of power, since neither closes a connection.
#
# 1.2 million changes a second take 1.9 cores with one copy, and their 6.6 million deliveries 2.4. The scan's 13,500
# pages a second take 3.7, and the scheduler and statuses 15% more: 9.4 in all, or 5.1 without the scan.
# The four healthy pullers have 8 cores, so live changes fit, and the scan must give way.
name: threefold-uneven
seed: 5305
duration_s: 230
drain_s: 20
wall_limit_s: 400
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
pullers: {count: 6, cores: 2, memory_gib: 4, disk_gib: 8}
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
  - {at_s: 25, do: limit_cpu, pullers: [5], share: 0.4, for_s: 100}
  - {at_s: 55, do: pause_puller, pullers: [1]}
  - {at_s: 95, do: restart_puller, pullers: [1], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 230], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 230, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 230], stat: p99, under_s: 2.5, basis: goal}
  - {check: cold_start, under_s: 20, basis: goal}
