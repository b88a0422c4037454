# A subscription over 450,000 shards that nobody follows yet is created, read and deleted beside a small one.
name: create-and-delete
seed: 32
duration_s: 60
wall_limit_s: 600
store:
  nodes: 6
  shards: 500000
  data: [{range: [0, 500000], rows_per_shard: 2, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 60
  initial_setup_ms: 0
  catchup_setup_ms: 0
pullers: {count: 1, memory_gib: 4}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 1000, zipf_s: 0}
subscriptions:
  - {id: bystander, range: [0, 5000]}
timeline:
  - {at_s: 2, do: create_subscription, id: large, range: [25000, 475000], start: snapshot}
  - {at_s: 35, do: delete_subscription, subs: [large]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: max, under_s: 5, basis: promise}
  - {check: live, subs: [large], by_s: 35, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
