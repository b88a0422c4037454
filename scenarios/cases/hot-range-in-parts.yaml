# Four fifths of the writes fall on four adjacent shards. Runs of shards would give one of four parts 85% of the changes.
name: hot-range-in-parts
seed: 45
duration_s: 8
store:
  nodes: 4
  shards: 1000
  data:
    - {range: [0, 300], rows_per_shard: 20, value_bytes: [[100, 1]]}
    - {range: [300, 304], rows_per_shard: 200, value_bytes: [[100, 1]]}
    - {range: [304, 1000], rows_per_shard: 20, value_bytes: [[100, 1]]}
pullers: {count: 1, cores: 2}
writes:
  - {id: orders, range: [0, 1000], changes_per_s: 2000, zipf_s: 0}
  - {id: today, range: [300, 304], changes_per_s: 8000, zipf_s: 0}
timeline:
  - {at_s: 1, do: create_subscription, id: orders, range: [0, 1000], parts: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: spread, subs: all, max_share: 0.15, basis: derived}
