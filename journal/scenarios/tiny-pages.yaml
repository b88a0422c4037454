# Larkspur's pages, with next to no other work.
name: tiny-pages
seed: 1
duration_s: 22
drain_s: 30
wall_limit_s: 140
store:
  nodes: 20
  shards: 28000
  data: [{range: [0, 28000], rows_per_shard: 70, value_bytes: [[100, 0.9], [600, 0.1]]}]
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 0
  scan_mib_s_per_slot: 21
pullers: {count: 1, cores: 2, memory_gib: 2, disk_gib: 1}
writes:
  - {id: shop, range: [0, 28000], changes_per_s: 10, zipf_s: 0}
subscriptions:
  - {id: standing1, range: [0, 28000]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 28000], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
