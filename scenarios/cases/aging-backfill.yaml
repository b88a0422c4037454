# `urgent` has a high priority, and needs the store for 1,000 s. `modest` needs 100 s, and must age to keep its ten minutes.
# `vast` could not keep them even alone, so it is paced, and only the shards that it has in line age.
name: aging-backfill
seed: 5314
duration_s: 630
drain_s: 5
wall_limit_s: 720
store:
  nodes: 2
  shards: 8400
  data: [{range: [0, 8400], rows_per_shard: 10, value_bytes: [[100, 1.0]]}]
  resolved_interval_ms: 1000
  scan_slots_per_node: 2
  initial_setup_ms: 1000
  history_hold_s: 3600
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 8400], changes_per_s: 100}
subscriptions:
  - {id: billing, range: [0, 8400]}
timeline:
  - {at_s: 1, do: create_subscription, id: vast, range: [4400, 8400], start: rolling, priority: low}
  - {at_s: 2, do: create_subscription, id: urgent, range: [0, 4000], start: rolling, priority: high}
  - {at_s: 3, do: create_subscription, id: modest, range: [4000, 4400], start: snapshot}
  - {at_s: 629, do: delete_subscription, subs: [vast, urgent]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: live, subs: [modest], by_s: 600, basis: derived}
  - {check: no_silent_stall, subs: [vast, urgent, modest], within_s: 10, basis: derived}
  - {check: drained, subs: all, basis: derived}
