# 200,000 tables and 300 subscriptions on 8 cores, with 100 DDLs a second, a scan of 100,000 tables and a killed puller.
#
# Two copies of 200,000 changes a second take 0.64 cores. Each goes to 2.5 subscriptions, which takes 0.2, and the
# scan's 2,250 pages a second 0.6, for a floor of 44 s. A definition is 3.5 KB, so each puller reads 700 MB at its start.
# A DDL reaches 2.5 subscriptions. One that cost a microsecond for every table would take 20 cores.
name: many-tables
seed: 1
duration_s: 150
drain_s: 30
wall_limit_s: 480
store:
  nodes: 30
  shards: 202408
  data:
    - {range: [0, 8], rows_per_shard: 0}
    - {range: [8, 202408], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 4, cores: 2, memory_gib: 8, disk_gib: 6}
tables:
  - {name: shop.tenant, range: [8, 190008], count: 190000}
  - {name: shop.staging, range: [190008, 200008], count: 10000}
writes:
  - {id: shop, range: [8, 202408], changes_per_s: 200000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: lake, by_name: true, count: 2, range: [8, 100008], stride: 100000}
  - {id: team, by_name: true, count: 288, range: [8, 1008], stride: 690}
  - {id: billing, by_name: true, count: 10, range: [8, 1008], stride: 20000, via: gateway}
timeline:
  - {at_s: 5, do: add_column, table: shop.tenant, every_s: 0.0125, times: 9600}
  - {at_s: 5.006, do: truncate_table, table: shop.staging, range: [200008, 202408], every_s: 0.05, times: 2400}
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [100008, 200008], start: snapshot}
  - {at_s: 40, do: kill_puller, pullers: [1]}
  - {at_s: 80, do: restart_puller, pullers: [1], disk: empty}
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
  - {check: lag, subs: standing, window_s: [0, 150], stat: p99, under_s: 2, basis: goal}
  - {check: go_live_ratio, subs: [analyst], under: 1.5, basis: goal}
