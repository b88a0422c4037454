# Nine snapshots of a store of 0.9 GB, whose shards differ a hundredfold in size, and one pass of which takes about 40 s.
# They overlap in part, and differ in parts, speed, priority and kind. One pauses, one crashes, and one is changed in place.
# Apart, they would read the store 7.3 times.
name: sharing-uneven
seed: 5322
duration_s: 100
drain_s: 220
wall_limit_s: 400
store:
  nodes: 5
  shards: 1500
  data:
    - {range: [0, 60], rows_per_shard: 10000, value_bytes: [[600, 0.9], [4000, 0.1]]}
    - {range: [60, 1460], rows_per_shard: 200, value_bytes: [[300, 0.9], [1500, 0.1]]}
    - {range: [1460, 1500], rows_per_shard: 600, value_bytes: [[8000, 1.0]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 2
  initial_setup_ms: 20
  catchup_setup_ms: 5
  scan_mib_s_per_slot: 2.5
  history_retention_s: 20
  history_hold_s: 3600
pullers: {count: 3, cores: 2, memory_gib: 1}
writes:
  - {id: orders, range: [0, 60], changes_per_s: 1500, zipf_s: 0.9, delete_share: 0.1, txn_rows: 4, txn_ms: 20}
  - {id: rest, range: [60, 1500], changes_per_s: 500, zipf_s: 0.5, delete_share: 0.1}
subscriptions:
  - {id: billing, range: [0, 1400]}
timeline:
  - {at_s: 2, do: create_subscription, id: slow, range: [0, 1500], start: rolling, max_rows_per_s: 13000}
  - {at_s: 3, do: create_subscription, id: lake, range: [0, 1500], start: rolling, parts: 3}
  - {at_s: 6, do: create_subscription, id: crashing, range: [10.5, 1500], start: rolling, parts: 2}
  - {at_s: 8, do: create_subscription, id: pausing, range: [0, 1480.5], start: rolling, via: gateway}
  - {at_s: 11, do: create_subscription, id: scattered, range: [0, 1500], pieces: 40, cover: 0.5, start: rolling}
  - {at_s: 14, do: create_subscription, id: growing, range: [0, 40], start: rolling, parts: 2}
  - {at_s: 17, do: create_subscription, id: urgent, range: [0, 1500], start: rolling, parts: 5, priority: high}
  - {at_s: 20, do: create_subscription, id: patient, range: [20, 1500], start: rolling, priority: low}
  - {at_s: 22, do: create_subscription, id: exact, range: [50, 600], start: snapshot}
  - {at_s: 15, do: pause_consumer, subs: [pausing], for_s: 10}
  - {at_s: 19, do: kill_consumer, subs: [crashing], for_s: 4}
  - {at_s: 21, do: change_subscription, subs: [growing], add: [[40, 60]], parts: 3}
  - {at_s: 12, do: transaction, range: [1485, 1495], rows: 20, open_s: 8, outcome: commit}
  - {at_s: 25, do: split, range: [0, 100], shards: 20, parts: 3, over_s: 5}
  - {at_s: 30, do: change_leaders, range: [0, 1500], shards: 150, over_s: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: no_silent_stall, subs: [slow, lake, crashing, pausing, scattered, urgent, patient, exact], within_s: 10, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: store_passes, subs: [lake], under: 2.6, basis: goal}
  - {check: go_live_ratio, subs: [urgent], under: 1.3, basis: goal}
  - {check: live, subs: [lake], by_s: 65, basis: goal}
  - {check: live, subs: [crashing, pausing, scattered, patient, exact], by_s: 95, basis: goal}
