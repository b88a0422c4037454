# A tenth of larkspur-zones, for four cores.
name: larkspur-zones-tenth
seed: 1
duration_s: 70
drain_s: 15
wall_limit_s: 200
store:
  nodes: 6
  zones: 3
  shards: 50126
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 20001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20001, 20031], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20031, 50126], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 40
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, zones: 3, cores: 2, memory_gib: 1, disk_gib: 1}
tables:
  - {name: shop.items, range: [1, 22001], count: 220}
  - {name: shop.orders, range: [22001, 22101]}
  - {name: shop.carts, range: [22101, 22201]}
  - {name: shop.visits, range: [22201, 22301], partitions: 4}
  - {name: depot.stock, range: [22301, 50001], count: 277}
writes:
  - {id: shop, range: [1, 50126], changes_per_s: 40000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 4, range: [0, 30000], stride: 6666}
  - {id: cache, by_name: true, count: 10, range: [0, 10000], stride: 4444}
  - {id: fraud, by_name: true, count: 5, range: [2000, 3000], stride: 10000}
  - {id: risk, by_name: true, count: 5, range: [0, 40000], stride: 2500, pieces: 40, cover: 0.1}
  - {id: billing, by_name: true, count: 6, range: [2000, 7000], stride: 8000, via: gateway}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, by_name: true, range: [2500, 47500], start: snapshot}
  - {at_s: 10, do: change_leaders, range: [0, 50000], shards: 200, over_s: 1}
  - {at_s: 15, do: split, range: [0, 50000], shards: 500, parts: 2, over_s: 30}
  - {at_s: 15, do: move, range: [0, 50000], shards: 500, over_s: 30}
  - {at_s: 25, do: add_column, table: shop.orders}
  - {at_s: 30, do: truncate_table, table: shop.carts, range: [50001, 50101]}
  - {at_s: 40, do: add_partition, table: shop.visits, range: [50101, 50126]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [5, 65], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: zone_crossings, under: 2.5, basis: goal}
  - {check: page_crossings, window_s: [25, 70], max_share: 0.05, basis: goal}
