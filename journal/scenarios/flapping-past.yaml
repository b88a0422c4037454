# scenarios/flapping-many.yaml with subscriptions that start in the past, so that all they owe is read from the store.
name: flapping-past
seed: 36
duration_s: 55
store:
  nodes: 4
  shards: 10000
  data: [{range: [0, 10000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}]
pullers: {count: 1, cores: 4}
writes:
  - {id: shop, range: [0, 10000], changes_per_s: 10000, zipf_s: 0.9, hot_keys: 2, hot_share: 0.1, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: prompt, count: 20, range: [0, 500], stride: 500}
timeline:
  - {at_s: 21, do: create_subscription, id: wide, count: 2, stride: 0, range: [0, 10000], max_rows_per_s: 40000, start: past, ago_s: 20}
  - {at_s: 21, do: create_subscription, id: narrow, count: 2, range: [0, 6000], stride: 4000, max_rows_per_s: 26000, start: past, ago_s: 20}
  - {at_s: 21, do: create_subscription, id: steady, count: 2, stride: 0, range: [0, 10000], max_rows_per_s: 40000, start: past, ago_s: 20}
  - {at_s: 23.8, do: kill_consumer, subs: [wide, narrow], for_s: 0.2, every_s: 3, times: 10}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [prompt], window_s: [28, 55], under_s: 5, basis: promise}
  - {check: recovered, subs: [wide, narrow, steady], by_s: 50, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: drained, subs: all, basis: derived}
