# Wide rows and no fan-out: the feeds fill three quarters of the inbound links, and a rolling snapshot must share them.
name: inbound-bound
seed: 32
duration_s: 120
drain_s: 30
store:
  nodes: 6
  shards: 24000
  data:
    - {range: [0, 24000], rows_per_shard: 15, value_bytes: [[1000, 1]]}
  initial_setup_ms: 10
pullers: {count: 3, cores: 2, link_mbit_s: 80}
writes:
  - {id: shop, range: [0, 24000], changes_per_s: 5000, zipf_s: 0.7, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 6000], stride: 6000}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [0, 24000], start: rolling}
  - {at_s: 20, do: change_leaders, range: [0, 24000], shards: 100, over_s: 1, every_s: 20, times: 3}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 120], stat: p99, under_s: 5, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 120, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: over_capacity, subs: all, basis: promise}
  - {check: spare_ratio, subs: [analyst], under: 1.25, basis: goal}
  - {check: lag, subs: standing, window_s: [10, 120], stat: p99, under_s: 0.6, basis: goal}
