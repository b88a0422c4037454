# Two subscriptions of 100,000 ranges, ten to a shard: one stands, and one reads its snapshot.
name: many-ranges
seed: 34
duration_s: 30
wall_limit_s: 300
store:
  nodes: 3
  shards: 10000
  data: [{range: [0, 10000], rows_per_shard: 40, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 60
  initial_setup_ms: 0
  catchup_setup_ms: 0
pullers: {count: 1, memory_gib: 4}
writes:
  - {id: shop, range: [0, 10000], changes_per_s: 20000, zipf_s: 0}
subscriptions:
  - {id: scattered, range: [0, 10000], pieces: 100000, cover: 0.5}
timeline:
  - {at_s: 2, do: create_subscription, id: newcomer, range: [0, 10000], pieces: 100000, cover: 0.5, start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [newcomer], by_s: 30, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
