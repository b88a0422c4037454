# The pullers' links put them 20 s behind a steady load, and then the writes rise twelvefold: congested_shards should be 0.
# In some runs it is not: see journal/bugs/burst-behind-a-backlog.md.
name: burst-behind-a-backlog
seed: 68
duration_s: 60
drain_s: 60
store:
  nodes: 1
  shards: 200
  data: [{range: [0, 200], rows_per_shard: 20, value_bytes: [[8192, 1]]}]
pullers: {count: 2, link_mbit_s: 2000}
writes:
  - {id: documents, range: [0, 200], changes_per_s: 500}
subscriptions:
  - {id: everything, range: [0, 200]}
timeline:
  - {at_s: 5, do: limit_link, pullers: [0, 1], mbit_s: 8, for_s: 53}
  - {at_s: 40, do: set_write_rate, stream: documents, changes_per_s: 6000, for_s: 17}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
