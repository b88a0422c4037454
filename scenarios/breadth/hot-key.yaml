# One key changes 10,000 times a second. A latecomer reads ten seconds of its history.
name: hot-key
seed: 35
duration_s: 25
store:
  nodes: 3
  shards: 1000
  data: [{range: [0, 1000], rows_per_shard: 50, value_bytes: [[100, 1]]}]
pullers: {count: 1, memory_gib: 2}
writes:
  - {id: shop, range: [0, 1000], changes_per_s: 10000, zipf_s: 0, hot_keys: 1, hot_share: 0.99}
subscriptions:
  - {id: prompt, range: [0, 1000]}
timeline:
  - {at_s: 15, do: create_subscription, id: latecomer, range: [0, 1000], start: past, ago_s: 10}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [latecomer], by_s: 25, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
