# real-size.yaml with a quarter of its shards and of its time, for timing two builds in turn.
# Its faults last as long, so they weigh four times as much against the same bounds. The long drain lets a late scan be timed.
name: real-size-quarter
seed: 9
duration_s: 215
drain_s: 90
wall_limit_s: 360
store:
  nodes: 12
  shards: 450
  data:
    - {range: [0, 450], rows_per_shard: 96000, value_bytes: [[1000, 1.0]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 2
  catchup_setup_ms: 100
  scan_mib_s_per_slot: 3.5
  history_retention_s: 60
  history_hold_s: 3600
  handoff_ms: 100
  failover_s: 15
  routing_stale_ms: 500
pullers: {count: 3, cores: 3, memory_gib: 2, disk_gib: 1}
writes:
  - {id: shop, range: [0, 450], changes_per_s: 20000, zipf_s: 0.7, delete_share: 0.05, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 2, range: [0, 250], stride: 200}
  - {id: billing, count: 3, range: [0, 75], stride: 150}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [0, 450], start: rolling}
  - {at_s: 20, do: change_leaders, range: [0, 450], shards: 15, over_s: 2, every_s: 30, times: 6}
  - {at_s: 30, do: split, range: [0, 450], shards: 15, parts: 2, over_s: 15}
  - {at_s: 50, do: kill_consumer, subs: [analyst], for_s: 5, every_s: 50, times: 3}
  - {at_s: 75, do: kill_puller, pullers: [0]}
  - {at_s: 95, do: restart_puller, pullers: [0], disk: empty}
  - {at_s: 112, do: create_subscription, id: urgent, range: [225, 227], start: snapshot}
  - {at_s: 165, do: kill_node, nodes: [3, 4]}
  - {at_s: 195, do: restart_node, nodes: [3, 4]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 165], stat: p99, under_s: 5, basis: promise}
  - {check: recovered, subs: standing, by_s: 210, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [analyst, urgent], within_s: 10, basis: derived}
  - {check: live, subs: [urgent], by_s: 182, basis: derived}
  - {check: live, subs: [analyst], by_s: 215, basis: derived}
  - {check: gc_hold, under_s: 120, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 165], stat: p99, under_s: 2.5, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.2, basis: goal}
  - {check: duplicates, subs: [analyst], max_share: 0.01, max_rewinds: 6, basis: goal}
