# How soon typed rows come, beside 100 DDLs a second on tables that only `churn` follows.
name: typed-latency
seed: 1
duration_s: 25
drain_s: 10
wall_limit_s: 120
store:
  nodes: 4
  shards: 2004
  data:
    - {range: [0, 4], rows_per_shard: 0}
    - {range: [4, 2004], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
pullers: {count: 2, cores: 1, memory_gib: 2, disk_gib: 1}
tables:
  - {name: shop.items, range: [4, 1004], count: 100}
  - {name: shop.tenant, range: [1004, 2004], count: 1000}
writes:
  - {id: shop, range: [4, 1004], changes_per_s: 40000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 2, range: [4, 904], stride: 100}
  - {id: billing, by_name: true, range: [4, 504], via: gateway}
  - {id: churn, by_name: true, range: [1004, 2004]}
timeline:
  - {at_s: 2, do: add_column, table: shop.tenant, every_s: 0.01, times: 2200}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: [search, billing], window_s: [5, 25], stat: p99, under_s: 1.5, basis: goal}
  - {check: row_latency, subs: [search, billing], under_s: 0.15, basis: goal}
