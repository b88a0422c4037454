# Writes jump to a million a second for 110 s of a scan. Meanwhile one puller joins, two limp in turn, and two leave, of which one returns.
#
# A change costs 1.6 us for each copy, a delivery 0.37 us and a page 275 us. So one copy takes 1.6 cores, 3.8 million
# deliveries 1.4 and 4,500 pages a second 1.2. With 15% for the scheduler and statuses that is 4.8 cores, or 6.7 with second copies.
# At least three pullers are sound at any time, and they have 9. The newcomer's debt is at most 95 million changes, or 17 GB.
name: churn-in-a-burst
seed: 1
duration_s: 190
drain_s: 20
wall_limit_s: 330
store:
  nodes: 60
  shards: 500001 # one for the definitions
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 200001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200001, 200301], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200301, 500001], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 4, cores: 3, memory_gib: 6, disk_gib: 10}
tables:
  - {name: shop.items, range: [1, 500001], count: 500}
writes:
  - {id: shop, range: [1, 500001], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 2, range: [0, 300000], stride: 200000}
  - {id: cache, by_name: true, count: 5, range: [0, 100000], stride: 100000}
  - {id: fraud, by_name: true, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, by_name: true, count: 2, range: [0, 400000], stride: 100000, pieces: 40, cover: 0.1}
  - {id: billing, by_name: true, count: 4, range: [20000, 70000], stride: 130000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [25000, 475000], start: snapshot}
  - {at_s: 20, do: set_write_rate, stream: shop, changes_per_s: 1000000, for_s: 110}
  - {at_s: 30, do: add_puller, pullers: [4]}
  - {at_s: 50, do: limit_cpu, pullers: [1], share: 0.3, for_s: 30}
  - {at_s: 65, do: stop_puller, pullers: [0], for_s: 25}
  - {at_s: 105, do: limit_cpu, pullers: [2], share: 0.5, for_s: 20}
  - {at_s: 115, do: stop_puller, pullers: [3]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 190], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 190, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 190], stat: p99, under_s: 2, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.5, basis: goal}
