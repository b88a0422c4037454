# pullers-fail-tables, but all pullers lose their logs late in the newcomer's scan. So the store has the only copy of its backlog.
name: history-newcomer
seed: 1
duration_s: 190
drain_s: 40
wall_limit_s: 330
store:
  nodes: 60
  shards: 501251 # one for the definitions, and 1,250 for the DDL's new ids
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 200001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200001, 200301], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200301, 501251], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 6
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
  stream_timeout_s: 3
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 15
  routing_stale_ms: 200
pullers: {count: 3, cores: 4, memory_gib: 3, disk_gib: 6}
tables:
  - {name: shop.items, range: [1, 220001], count: 220}
  - {name: shop.orders, range: [220001, 221001]}
  - {name: shop.carts, range: [221001, 222001]}
  - {name: shop.visits, range: [222001, 223001], partitions: 4}
  - {name: depot.stock, range: [223001, 500001], count: 277}
writes:
  - {id: shop, range: [1, 501251], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, by_name: true, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, by_name: true, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, by_name: true, count: 5, range: [0, 400000], stride: 25000, pieces: 40, cover: 0.1}
  - {id: billing, by_name: true, count: 6, range: [20000, 70000], stride: 80000, via: gateway}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, by_name: true, range: [25000, 475000], start: snapshot}
  - {at_s: 26, do: add_column, table: shop.orders}
  - {at_s: 60, do: truncate_table, table: shop.carts, range: [500001, 501001]}
  - {at_s: 80, do: add_partition, table: shop.visits, range: [501001, 501251]}
  - {at_s: 90, do: kill_puller, pullers: [0, 1, 2]}
  - {at_s: 91, do: restart_puller, pullers: [0, 1, 2], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 190, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [125, 190], stat: p99, under_s: 5, basis: promise}
