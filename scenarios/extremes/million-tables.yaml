# A million tables and 300 subscriptions on 12 cores, with 100 DDLs a second and a scan of 100,000 tables.
#
# Each puller reads 3.5 GB of definitions at its start, from 40 shards at 21 MiB/s each: 4 s at best, and 35 s of CPU
# at 100 MB/s of JSON. Registering a million shards takes 20 s of CPU. So five minutes leave room.
# Two copies of 200,000 changes a second take 0.64 cores, their deliveries 0.1, and the scan 1.2, for a floor of 22 s.
name: million-tables
seed: 1
duration_s: 150
drain_s: 30
wall_limit_s: 1200
store:
  nodes: 60
  shards: 1002440
  data:
    - {range: [0, 40], rows_per_shard: 0}
    - {range: [40, 1002440], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 3, cores: 4, memory_gib: 24, disk_gib: 6}
tables:
  - {name: shop.tenant, range: [40, 950040], count: 950000}
  - {name: shop.staging, range: [950040, 1000040], count: 50000}
writes:
  - {id: shop, range: [40, 1002440], changes_per_s: 200000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: lake, by_name: true, count: 3, range: [40, 100040], stride: 450000}
  - {id: team, by_name: true, count: 287, range: [40, 3440], stride: 3480}
  - {id: billing, by_name: true, count: 10, range: [40, 3440], stride: 100000, via: gateway}
timeline:
  - {at_s: 5, do: add_column, table: shop.tenant, every_s: 0.0125, times: 9600}
  - {at_s: 5.006, do: truncate_table, table: shop.staging, range: [1000040, 1002440], every_s: 0.05, times: 2400}
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [900040, 1000040], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [0, 150], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 150, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: cold_start, under_s: 300, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.5, basis: goal}
