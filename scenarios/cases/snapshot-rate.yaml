# One snapshot of large shards, deleted after 20 s. Its rate should grow with store.scan_slots_per_node,
# and, once timeline.0.max_rows_per_s makes its consumers the limit, with timeline.0.parts.
name: snapshot-rate
seed: 5312
duration_s: 22
drain_s: 5
store:
  nodes: 4
  shards: 600
  data: [{range: [0, 600], rows_per_shard: 24000, value_bytes: [[1000, 1.0]]}]
  scan_slots_per_node: 6
  initial_setup_ms: 2
  scan_mib_s_per_slot: 1
pullers: {count: 2, memory_gib: 1}
writes:
  - {id: shop, range: [0, 600], changes_per_s: 200}
subscriptions:
  - {id: billing, range: [0, 600]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 600], start: rolling, parts: 1, max_rows_per_s: 0, for_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: puller_limits, basis: derived}
