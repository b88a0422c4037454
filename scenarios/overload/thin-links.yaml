# Links of 8 Mbit/s, which take most of a second to carry one shard.
name: thin-links
seed: 36
duration_s: 120
drain_s: 30
store:
  nodes: 6
  shards: 60
  data:
    - {range: [0, 60], rows_per_shard: 4000, value_bytes: [[100, 0.9], [600, 0.1]]}
  initial_setup_ms: 10
pullers: {count: 3, cores: 2, link_mbit_s: 8}
writes:
  - {id: shop, range: [0, 60], changes_per_s: 2000, zipf_s: 0.7, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 60]}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [0, 60], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 120], stat: p99, under_s: 5, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 120, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: over_capacity, subs: all, basis: promise}
  - {check: spare_ratio, subs: [analyst], under: 1.25, basis: goal}
  - {check: lag, subs: standing, window_s: [10, 120], stat: p99, under_s: 1, basis: goal}
