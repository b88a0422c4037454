# Three of four nodes die just after a snapshot is accepted, and the last leads every shard.
# The forecast must follow them.
name: forecast-after-lost-nodes
seed: 33
duration_s: 30
store:
  nodes: 4
  shards: 600
  data: [{range: [0, 600], rows_per_shard: 20, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 2
  initial_setup_ms: 80
  failover_s: 1
pullers: {count: 1}
writes:
  - {id: shop, range: [0, 600], changes_per_s: 50, zipf_s: 0}
subscriptions:
  - {id: billing, range: [0, 600]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 600], start: snapshot}
  - {at_s: 2, do: kill_node, nodes: [0, 3]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_estimate, subs: [analyst], window_s: [8, 20], under_s: 3, basis: derived}
