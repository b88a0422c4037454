# A quarter of the main job, and placement is twice down for 5 s. No node resolves meanwhile, but lag ends within 2 s of its return.
name: placement-outage
seed: 4417
duration_s: 50
store:
  nodes: 15
  shards: 125000
  data: [{range: [0, 125000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}]
  resolved_interval_ms: 200
  initial_setup_ms: 80
pullers: {count: 3, memory_gib: 2, disk_gib: 4}
writes:
  - {id: shop, range: [0, 125000], changes_per_s: 50000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: till, range: [5000, 7500], clients: 2, changes_per_s: 250, zipf_s: 0.9, delete_share: 0.05, txn_rows: 3, txn_ms: 0}
subscriptions:
  - {id: search, count: 2, range: [0, 75000], stride: 50000}
  - {id: cache, count: 4, range: [0, 25000], stride: 33333}
  - {id: risk, count: 2, range: [0, 100000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 2, range: [2500, 15000], stride: 60000, via: gateway}
timeline:
  - {at_s: 5, do: kill_placement, for_s: 5}
  - {at_s: 20, do: create_subscription, id: analyst, range: [0, 30000], start: snapshot}
  - {at_s: 25, do: kill_placement, for_s: 5}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, stat: max, under_s: 7, basis: derived}
  - {check: excess_lag, subs: standing, window_s: [0, 10], stat: max, under_s: 2, basis: derived}
  - {check: excess_lag, subs: standing, window_s: [12, 30], stat: max, under_s: 2, basis: derived}
  - {check: excess_lag, subs: standing, window_s: [32, 50], stat: max, under_s: 2, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
