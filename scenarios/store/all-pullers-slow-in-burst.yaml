# slow-pullers-in-burst.yaml, but every link is slow, and carries a tenth of the burst: congested_shards should be 0.
name: all-pullers-slow-in-burst
seed: 68
duration_s: 50
drain_s: 60
store:
  nodes: 1
  shards: 200
  data: [{range: [0, 200], rows_per_shard: 20, value_bytes: [[8192, 1]]}]
pullers: {count: 5, link_mbit_s: 2000}
writes:
  - {id: documents, range: [0, 200], changes_per_s: 50}
subscriptions:
  - {id: everything, range: [0, 200]}
timeline:
  - {at_s: 5, do: limit_link, pullers: [0, 1, 2, 3, 4], mbit_s: 16, for_s: 43}
  - {at_s: 8, do: set_write_rate, stream: documents, changes_per_s: 3000, for_s: 38}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
