# Many acknowledging consumers against an etcd that keeps PD's hour of history in a small quota, and a PD
# that reads every GC hold on each update. If etcd fills, timestamps stop and nothing drains.
name: small-etcd
seed: 65
duration_s: 40
store:
  nodes: 2
  shards: 500
  data: [{range: [0, 500], rows_per_shard: 4, value_bytes: [[100, 1]]}]
  etcd_history_s: 3600
  etcd_quota_mib: 2
  hold_cost_ms: 0.007
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 500], changes_per_s: 500}
subscriptions:
  - {id: tenant, range: [0, 1], count: 500, stride: 1}
timeline:
  - {at_s: 37, do: change_leaders, range: [0, 500], shards: 20}
pass:
  - {check: safety, basis: promise}
  - {check: lag, stat: p99, under_s: 5, basis: promise}
  - {check: drained, basis: derived}
