# A twentieth of Larkspur at rest. Compare --set 'pullers.flags=[--hot-standby=no]' with yes.
name: cost-of-a-copy
seed: 32
duration_s: 40
drain_s: 30
wall_limit_s: 420
store:
  nodes: 3
  shards: 25000
  data: [{range: [0, 25000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}]
  history_retention_s: 60
  history_hold_s: 600
pullers: {count: 3, cores: 2, memory_gib: 1, disk_gib: 2}
writes:
  - {id: shop, range: [0, 25000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 15000], stride: 3333}
  - {id: cache, count: 10, range: [0, 5000], stride: 2222}
  - {id: fraud, count: 5, range: [1000, 1500], stride: 5000}
  - {id: billing, count: 6, range: [500, 3000], stride: 4000, via: gateway}
pass:
  - {check: safety, subs: all, basis: promise}
