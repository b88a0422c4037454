# A restart empties the log of six consumers that are 20 s behind, on overlapping keys of 10,000 shards with uneven writes.
# They read about four times as fast as the store writes. Four then restart every 3 s, and two do not.
name: flapping-many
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
  - {id: wide, count: 2, range: [0, 10000], max_rows_per_s: 40000}
  - {id: narrow, count: 2, range: [0, 6000], stride: 4000, max_rows_per_s: 26000}
  - {id: steady, count: 2, range: [0, 10000], max_rows_per_s: 40000}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [wide, narrow, steady], for_s: 20}
  - {at_s: 18, do: restart_puller, pullers: [0], disk: empty}
  - {at_s: 23.8, do: kill_consumer, subs: [wide, narrow], for_s: 0.2, every_s: 3, times: 10}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [prompt], window_s: [28, 55], under_s: 5, basis: promise}
  - {check: recovered, subs: [wide, narrow, steady], by_s: 50, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: drained, subs: all, basis: derived}
