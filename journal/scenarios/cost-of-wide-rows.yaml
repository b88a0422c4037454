# 700 MB/s of wide rows, of which 300 are on four adjacent shards, and move. See journal/lab-tape.md.
name: cost-of-wide-rows
seed: 6102
duration_s: 12
drain_s: 8
wall_limit_s: 90
store:
  nodes: 20
  shards: 20000
  data:
    - {range: [0, 8], rows_per_shard: 100000, value_bytes: [[1024, 1]]}
    - {range: [8, 20000], rows_per_shard: 500, value_bytes: [[1024, 1]]}
  resolved_interval_ms: 1000
pullers: {count: 3, cores: 4, memory_gib: 8, disk_gib: 8, flags: [--hot-standby=no]}
writes:
  - {id: load, range: [8, 20000], changes_per_s: 390000, txn_ms: 20}
  - {id: monday, range: [0, 4], changes_per_s: 0, txn_ms: 20}
  - {id: tuesday, range: [4, 8], changes_per_s: 0, txn_ms: 20}
subscriptions:
  - {id: sink, range: [0, 20000], parts: 6}
timeline:
  - {at_s: 0, do: set_write_rate, stream: monday, changes_per_s: 293000, for_s: 6}
  - {at_s: 6, do: set_write_rate, stream: tuesday, changes_per_s: 293000}
pass:
  - {check: safety, subs: all, basis: promise}
