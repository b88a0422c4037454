# Two rolling snapshots of 1 GB start together, in two parts and in three. A pass takes 22 s.
name: sharing-twins
seed: 5321
duration_s: 32
drain_s: 40
store:
  nodes: 4
  shards: 200
  data:
    - {range: [0, 120], rows_per_shard: 8000, value_bytes: [[1000, 1.0]]}
    - {range: [120, 200], rows_per_shard: 300, value_bytes: [[100, 1.0]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 3
  initial_setup_ms: 2
  catchup_setup_ms: 20
  scan_mib_s_per_slot: 3.5
pullers: {count: 3, cores: 2}
writes:
  - {id: orders, range: [0, 200], changes_per_s: 2000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 200]}
timeline:
  - {at_s: 2, do: create_subscription, id: lake, range: [0, 120], start: rolling, parts: 2}
  - {at_s: 2, do: create_subscription, id: search, range: [0, 120], start: rolling, parts: 3, via: gateway}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: store_passes, subs: [lake, search], under: 1.1, basis: goal}
  - {check: go_live_ratio, subs: [lake, search], under: 1.3, basis: goal}
