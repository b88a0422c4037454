# An eighth of extremes/hot-range.yaml.
name: hot-range-eighth
seed: 1
duration_s: 100
drain_s: 30
wall_limit_s: 300
store:
  nodes: 4
  shards: 20001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 4001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [4001, 4003], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [4003, 10001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [10001, 10003], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [10003, 14001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [14001, 14003], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [14003, 20001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
  catchup_setup_ms: 4
pullers: {count: 3, cores: 2, memory_gib: 1.5, disk_gib: 2}
tables:
  - {name: shop.documents, range: [1, 20001], count: 200}
writes:
  - {id: spread, range: [1, 20001], changes_per_s: 5000, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: monday, range: [4001, 4003], changes_per_s: 13000, delete_share: 0.03, txn_ms: 20}
  - {id: tuesday, range: [10001, 10003], changes_per_s: 0, delete_share: 0.03, txn_ms: 20}
  - {id: wednesday, range: [14001, 14003], changes_per_s: 0, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 20001], parts: 4}
  - {id: cache, by_name: true, count: 4, range: [15001, 17001], stride: 1000}
  - {id: fraud, by_name: true, count: 3, range: [4101, 4601], stride: 5000}
  - {id: billing, by_name: true, count: 2, range: [6001, 7001], stride: 5000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [0, 15001], start: rolling, parts: 4}
  - {at_s: 30, do: set_write_rate, stream: monday, changes_per_s: 0}
  - {at_s: 30, do: set_write_rate, stream: tuesday, changes_per_s: 13000, for_s: 35}
  - {at_s: 65, do: set_write_rate, stream: wednesday, changes_per_s: 13000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [0, 100], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 100, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [lake], window_s: [0, 100], stat: p99, under_s: 3.5, basis: goal}
  - {check: lag, subs: [cache, fraud, billing], window_s: [0, 100], stat: p99, under_s: 2, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.5, basis: goal}
