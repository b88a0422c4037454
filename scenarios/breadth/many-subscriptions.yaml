# 5,000 subscriptions of two shards each, every one with a consumer that gets about one change a second.
name: many-subscriptions
seed: 33
duration_s: 20
wall_limit_s: 300
store:
  nodes: 3
  shards: 10000
  data: [{range: [0, 10000], rows_per_shard: 20, value_bytes: [[100, 1]]}]
pullers: {count: 1, memory_gib: 2}
writes:
  - {id: shop, range: [0, 10000], changes_per_s: 5000, zipf_s: 0}
subscriptions:
  - {id: small, count: 5000, range: [0, 2], stride: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
