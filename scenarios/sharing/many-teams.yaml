# teams-backfill.yaml for eight uneven teams, who apart would read the table 7.1 times. It needs 16 cores.
# Each is due 1.3 passes after it last began to read, but for the slow one, which needs 96 s at its own speed.
name: sharing-many-teams
seed: 5323
duration_s: 120
drain_s: 100
wall_limit_s: 280
store:
  nodes: 4
  shards: 600
  data:
    - {range: [0, 120], rows_per_shard: 96000, value_bytes: [[1000, 1.0]]}
    - {range: [120, 600], rows_per_shard: 300, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 2
  catchup_setup_ms: 20
  scan_mib_s_per_slot: 10.5
  history_retention_s: 600
  history_hold_s: 3600
pullers: {count: 3, cores: 3, memory_gib: 2, disk_gib: 2}
writes:
  - {id: orders, range: [0, 120], changes_per_s: 3000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
  - {id: rest, range: [120, 600], changes_per_s: 8000, zipf_s: 1.0, delete_share: 0.03, txn_rows: 2, txn_ms: 10}
subscriptions:
  - {id: billing, range: [0, 120], via: gateway}
  - {id: cache, count: 4, range: [120, 240], stride: 120}
timeline:
  - {at_s: 2, do: create_subscription, id: slow, range: [0, 120], start: rolling, max_rows_per_s: 123000}
  - {at_s: 5, do: create_subscription, id: lake, range: [0, 120], start: rolling, parts: 2}
  - {at_s: 10, do: create_subscription, id: crashing, range: [20.5, 120], start: rolling, parts: 3}
  - {at_s: 14, do: create_subscription, id: pausing, range: [0, 90.5], start: rolling, via: gateway}
  - {at_s: 18, do: create_subscription, id: scattered, range: [0, 120], pieces: 9, cover: 0.5, start: rolling}
  - {at_s: 22, do: create_subscription, id: urgent, range: [0, 120], start: rolling, parts: 2, priority: high}
  - {at_s: 26, do: create_subscription, id: patient, range: [0, 120], start: rolling, parts: 5, priority: low}
  - {at_s: 30, do: create_subscription, id: audit, range: [0, 120], start: rolling, parts: 4}
  - {at_s: 16, do: transaction, range: [118, 119], rows: 5, open_s: 12, outcome: commit}
  - {at_s: 20, do: pause_consumer, subs: [pausing], for_s: 10}
  - {at_s: 26, do: kill_consumer, subs: [crashing], for_s: 4}
  - {at_s: 40, do: change_leaders, range: [0, 600], shards: 30, over_s: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [slow, lake, crashing, pausing, scattered, urgent, patient, audit], within_s: 10, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: store_passes, subs: [lake], under: 2.5, basis: goal}
  - {check: live, subs: [lake], by_s: 62, basis: goal}
  - {check: live, subs: [scattered], by_s: 75, basis: goal}
  - {check: live, subs: [urgent], by_s: 79, basis: goal}
  - {check: live, subs: [crashing, pausing, patient, audit], by_s: 87, basis: goal}
  - {check: live, subs: [slow], by_s: 120, basis: goal}
