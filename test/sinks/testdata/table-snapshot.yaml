# Ten million rows of sysbench's size in eight tables, for timing a snapshot into a sink.
name: table-snapshot
seed: 1
duration_s: 600
store:
  nodes: 3
  shards: 201
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 201], rows_per_shard: 50000, value_bytes: [[200, 1]]}
  initial_setup_ms: 5
  scan_mib_s_per_slot: 1000
pullers: {count: 1}
tables:
  - {name: shop.items, range: [1, 201], count: 8}
