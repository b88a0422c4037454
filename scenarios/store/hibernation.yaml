# Nodes die and freeze while their idle shards hibernate. Unless it is woken, such a shard has no leader for ten minutes.
name: hibernation
seed: 85
duration_s: 50
store:
  nodes: 5
  shards: 5000
  data: [{range: [0, 5000], rows_per_shard: 5, value_bytes: [[100, 1]]}]
  failover_s: 3
  hibernation_s: 600
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 100], changes_per_s: 300}
subscriptions:
  - {id: everything, range: [0, 5000]}
timeline:
  - {at_s: 2, do: kill_node, nodes: [0, 1]}
  - {at_s: 20, do: pause_node, nodes: [1, 2], for_s: 600}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
