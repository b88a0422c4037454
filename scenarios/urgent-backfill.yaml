# Three backfills of the whole store need 40 s each. `urgent` is created behind them with a high priority, and needs 15 s.
# `promoted` is as large, and waits behind them until its priority is raised at 28 s.
name: urgent-backfill
seed: 5311
duration_s: 50
drain_s: 5
store:
  nodes: 6
  shards: 18000
  data: [{range: [0, 18000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 6
  initial_setup_ms: 80
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 18000], changes_per_s: 3000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 18000]}
timeline:
  - {at_s: 1, do: create_subscription, id: large, count: 3, range: [0, 18000], start: snapshot, over_s: 3}
  - {at_s: 6, do: create_subscription, id: promoted, range: [10000, 16750], start: snapshot}
  - {at_s: 8, do: create_subscription, id: urgent, range: [2000, 8750], start: snapshot, priority: high}
  - {at_s: 28, do: set_priority, subs: [promoted], priority: high}
  - {at_s: 49, do: delete_subscription, subs: [large]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: no_silent_stall, subs: [large, promoted, urgent], within_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: go_live_ratio, subs: [urgent], under: 1.3, basis: goal}
  - {check: live, subs: [promoted], by_s: 47.5, basis: goal}
  - {check: scan_estimate, subs: [urgent], window_s: [11, 22], under_s: 3, basis: goal}
