# larkspur-tables, with its nodes, pullers and consumers spread evenly over three zones.
#
# By the sizing rule, 72 MB/s of changes come in three times over, as prewrites and commits, and twice that with second
# copies: 432 MB/s. They go out to 5.5 subscriptions: 396 MB/s. Two thirds of both cross, which is 7.7 times the changes.
# Read in its leader's zone and sent once to each other zone, a change would cross twice.
name: larkspur-zones
seed: 1
duration_s: 170
drain_s: 15
wall_limit_s: 260
store:
  nodes: 60
  zones: 3
  shards: 501251 # one for the definitions, and 1,250 for the DDL's new ids
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 200001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200001, 200301], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200301, 501251], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, zones: 3, cores: 4, memory_gib: 3, disk_gib: 6}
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
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [25000, 475000], start: snapshot}
  - {at_s: 20, do: change_leaders, range: [0, 500000], shards: 2000, over_s: 1}
  - {at_s: 30, do: split, range: [0, 500000], shards: 10000, parts: 2, over_s: 60}
  - {at_s: 30, do: move, range: [0, 500000], shards: 10000, over_s: 60}
  - {at_s: 45, do: add_column, table: shop.orders}
  - {at_s: 60, do: truncate_table, table: shop.carts, range: [500001, 501001]}
  - {at_s: 75, do: add_partition, table: shop.visits, range: [501001, 501251]}
  - {at_s: 100, do: change_leaders, range: [0, 500000], shards: 2000, over_s: 1}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 170, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 1.5, basis: goal}
  - {check: zone_crossings, under: 2.5, basis: goal}
  - {check: page_crossings, window_s: [30, 170], max_share: 0.05, basis: goal}
