# Two 3 GiB transactions pass through one puller that is limited to 1 GiB of memory and of disk.
# The first commits and the second rolls back. A subscription on the same nodes' other shards stays fresh.
name: huge-transaction
seed: 18
duration_s: 100
drain_s: 30
store:
  nodes: 4
  shards: 2000
  data:
    - {range: [0, 100], rows_per_shard: 20, value_bytes: [[16384, 1]]}
    - {range: [100, 2000], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}
pullers: {count: 1, memory_gib: 1, disk_gib: 1}
writes:
  - {id: shop, range: [100, 2000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
  - {id: documents, range: [0, 100], changes_per_s: 20}
subscriptions:
  - {id: warehouse, range: [0, 100]}
  - {id: bystander, range: [100, 2000]}
timeline:
  - {at_s: 2, do: transaction, range: [0, 100], rows: 196608, open_s: 25, outcome: commit}
  - {at_s: 65, do: transaction, range: [0, 100], rows: 196608, open_s: 25, outcome: rollback}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [bystander], stat: p99, under_s: 5, basis: promise}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: [warehouse], by_s: 60, basis: derived}
  - {check: recovered, subs: [warehouse], by_s: 97, basis: derived}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
