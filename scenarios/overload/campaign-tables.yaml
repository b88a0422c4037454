# For `fairfeed-lab campaign`: every kind of fault on tables, beside six DDLs a second and an overload of all pullers.
#
# A narrow subscription meets a DDL of its own every few seconds, so its rows are mostly ahead of the definitions'
# resolved timestamp when one comes. The definitions, diffs and version lie in different shards, whose leaders change.
name: tables-campaign
duration_s: 36
drain_s: 120
wall_limit_s: 240
store:
  nodes: 4
  shards: 1284
  data:
    - {range: [0, 4], rows_per_shard: 0}
    - {range: [4, 1284], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 4
  initial_setup_ms: 30
  history_retention_s: 60 # faults can delay the creation of audit, whose start must outlast that
  failover_s: 2
  catchup_waits_for_backlog: true
  scan_mib_s_per_node: 42
pullers: {count: 3, cores: 2}
tables:
  - {name: shop.items, range: [4, 604], count: 150}
  - {name: depot.stock, range: [604, 1204], count: 150}
writes:
  - {id: shop, range: [4, 1284], changes_per_s: 2500, zipf_s: 0.5, delete_share: 0.1, txn_ms: 20, rollback_share: 0.05}
subscriptions:
  - {id: search, by_name: true, range: [4, 1204], parts: 2}
  - {id: cache, by_name: true, count: 6, range: [4, 64], stride: 200}
  - {id: billing, by_name: true, count: 2, range: [100, 200], stride: 700, via: gateway}
timeline:
  - {at_s: 1, do: random_faults, until_s: 34, mean_gap_s: 2, faults: [outages, slow]}
  - {at_s: 1, do: add_column, table: shop.items, every_s: 0.24, times: 140}
  - {at_s: 1.1, do: truncate_table, table: depot.stock, range: [1204, 1284], every_s: 0.42, times: 80}
  - {at_s: 2, do: change_leaders, range: [0, 4], shards: 2, every_s: 3, times: 11}
  - {at_s: 3, do: create_subscription, id: analyst, by_name: true, range: [300, 900], start: snapshot}
  - {at_s: 9, do: create_subscription, id: mirror, by_name: true, range: [500, 700], start: rolling, via: gateway}
  - {at_s: 14, do: set_write_rate, stream: shop, changes_per_s: 10000, for_s: 8}
  - {at_s: 14, do: limit_cpu, pullers: [0, 1, 2], cores: 0.08, for_s: 8}
  - {at_s: 24, do: create_subscription, id: audit, by_name: true, range: [560, 660], start: past, ago_s: 8}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: all, within_s: 30, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: scan_cap, basis: promise}
