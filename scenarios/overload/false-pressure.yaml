# Nothing is short, but one consumer stops, another crawls, and a transaction holds watermarks back for 60 s.
# None of that may slow the scan, whose floor is about 70 s.
name: false-pressure
seed: 40
duration_s: 100
drain_s: 30
store:
  nodes: 6
  shards: 24000
  data:
    - {range: [0, 24000], rows_per_shard: 90, value_bytes: [[100, 0.9], [600, 0.1]]}
  initial_setup_ms: 105
pullers: {count: 3, cores: 2}
writes:
  - {id: shop, range: [0, 24000], changes_per_s: 20000, zipf_s: 0.7, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 24000]}
  - {id: stopped, range: [0, 24000]}
  - {id: crawling, range: [0, 24000], via: gateway}
timeline:
  - {at_s: 3, do: create_subscription, id: analyst, range: [0, 24000], start: snapshot}
  - {at_s: 5, do: pause_consumer, subs: [stopped], for_s: 75}
  - {at_s: 5, do: set_consumer_rate, subs: [crawling], max_rows_per_s: 2000, for_s: 75}
  - {at_s: 6, do: transaction, range: [0, 24000], rows: 60, open_s: 60}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: over_capacity, subs: all, said: false, basis: promise}
  - {check: excess_lag, subs: [search], stat: p99, under_s: 5, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: go_live_ratio, subs: [analyst], under: 1.1, basis: derived}
