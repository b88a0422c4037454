# A store for the sinks' tests, which add their own processes to its one puller.
# Some keys change many times a second and most seldom, so a stale write is neither rare nor soon overwritten.
name: sinks
seed: 5
store:
  nodes: 2
  shards: 100
  data:
    - {range: [0, 100], rows_per_shard: 40, value_bytes: [[20, 0.9], [600, 0.1]]}
  resolved_interval_ms: 100
  initial_setup_ms: 10
pullers: {count: 1, cores: 2, flags: [--sinks=none]}
writes:
  - {id: shop, range: [0, 100], changes_per_s: 500, zipf_s: 0.9, delete_share: 0.1, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: bystander, range: [0, 100]}
