# One puller of 8 cores, which also runs the sink. The benchmarks set the rate and the rows' size.
# The rate rises once the sink is running, so that the puller's cold start is no part of the measurement.
name: sink-throughput
seed: 22
store:
  nodes: 10
  shards: 10000
  data:
    - {range: [0, 10000], rows_per_shard: 200, value_bytes: [[100, 1]]}
pullers: {count: 1, cores: 8, memory_gib: 4, disk_gib: 6}
writes:
  - {id: load, range: [0, 10000], changes_per_s: 1000, zipf_s: 0, delete_share: 0, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: bystander, range: [0, 1]}
timeline:
  - {at_s: 5, do: set_write_rate, stream: load, changes_per_s: 1000000}
