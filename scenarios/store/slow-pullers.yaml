# slow-puller.yaml with four slow pullers of five. Each could stay under 192 MiB behind the node while
# together they pass its 512, so they must divide that: congested_shards should be 0.
name: slow-pullers
seed: 68
duration_s: 50
drain_s: 60
store:
  nodes: 1
  shards: 200
  data: [{range: [0, 200], rows_per_shard: 20, value_bytes: [[8192, 1]]}]
pullers: {count: 5, link_mbit_s: 2000}
writes:
  - {id: documents, range: [0, 200], changes_per_s: 2000}
subscriptions:
  - {id: everything, range: [0, 200]}
timeline:
  - {at_s: 5, do: limit_link, pullers: [1, 2, 3, 4], mbit_s: 8, for_s: 43}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
