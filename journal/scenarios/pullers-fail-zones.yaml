# pullers-fail-small.yaml over three zones, with a reader of everything in each.
name: pullers-fail-zones
seed: 5301
duration_s: 190
drain_s: 30
wall_limit_s: 320
store:
  nodes: 3
  zones: 3
  shards: 25000
  data:
    - {range: [0, 10000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [10000, 10015], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [10015, 25000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 3, zones: 3, cores: 2, memory_gib: 0.5, disk_gib: 0.27}
writes:
  - {id: shop, range: [0, 25000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 3, range: [0, 24998], stride: 1}
  - {id: billing, range: [500, 3000], via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [1250, 23750], start: snapshot}
  - {at_s: 15, do: change_leaders, range: [0, 25000], shards: 100, over_s: 1}
  - {at_s: 15, do: split, range: [0, 25000], shards: 500, parts: 2, over_s: 60}
  - {at_s: 15, do: move, range: [0, 25000], shards: 500, over_s: 60}
  - {at_s: 25, do: pause_puller, pullers: [2], for_s: 12}
  - {at_s: 58, do: partition, pullers: [0], nodes: [0, 1], direction: both, for_s: 12}
  - {at_s: 92, do: kill_puller, pullers: [1]}
  - {at_s: 105, do: restart_puller, pullers: [1], disk: empty}
  - {at_s: 135, do: stop_puller, pullers: [2], for_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 190, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [search], window_s: [10, 190], stat: p99, under_s: 2.5, basis: goal}
  - {check: lag, subs: standing, window_s: [10, 190], stat: max, under_s: 5, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.4, basis: goal}
