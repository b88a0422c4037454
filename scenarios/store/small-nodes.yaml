# What a start and a snapshot cost idle nodes of eight cores, whose read pools have six threads.
# page_threads_peak should be 3, and node_wakes_per_s at most 2,100.
name: small-nodes
seed: 71
duration_s: 12
drain_s: 30
store:
  nodes: 2
  shards: 12000
  data: [{range: [0, 12000], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  cores_per_node: 8
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 200], changes_per_s: 1000}
subscriptions:
  - {id: everything, range: [0, 12000]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 400], start: snapshot}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
  - {check: lag, subs: standing, stat: max, under_s: 5, basis: promise}
