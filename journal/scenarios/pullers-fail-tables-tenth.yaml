# A tenth of pullers-fail-tables, with two standing subscriptions. Each node has as many shards, and each log holds as many seconds.
name: pullers-fail-tables-tenth
seed: 5301
duration_s: 190
drain_s: 30
wall_limit_s: 320
store:
  nodes: 6
  shards: 50126
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 20001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20001, 20031], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20031, 50126], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 3, cores: 2, memory_gib: 0.6, disk_gib: 0.6}
tables:
  - {name: shop.items, range: [1, 22001], count: 22}
  - {name: shop.orders, range: [22001, 22101]}
  - {name: shop.carts, range: [22101, 22201]}
  - {name: shop.visits, range: [22201, 22301], partitions: 4}
  - {name: depot.stock, range: [22301, 50001], count: 277}
writes:
  - {id: shop, range: [1, 50126], changes_per_s: 40000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, range: [0, 50001]}
  - {id: billing, by_name: true, range: [1, 5001], via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [2001, 47001], start: snapshot}
  - {at_s: 15, do: change_leaders, range: [0, 50000], shards: 200, over_s: 1}
  - {at_s: 15, do: split, range: [0, 50000], shards: 1000, parts: 2, over_s: 60}
  - {at_s: 15, do: move, range: [0, 50000], shards: 1000, over_s: 60}
  - {at_s: 25, do: pause_puller, pullers: [2], for_s: 12}
  - {at_s: 58, do: partition, pullers: [0], nodes: [0, 2], direction: both, for_s: 12}
  - {at_s: 92, do: kill_puller, pullers: [1]}
  - {at_s: 105, do: restart_puller, pullers: [1], disk: empty}
  - {at_s: 135, do: stop_puller, pullers: [2], for_s: 20}
  - {at_s: 26, do: add_column, table: shop.orders}
  - {at_s: 60, do: truncate_table, table: shop.carts, range: [50001, 50101]}
  - {at_s: 93, do: add_partition, table: shop.visits, range: [50101, 50126]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 130], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 190, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: go_live_ratio, subs: [analyst], under: 1.4, basis: goal}
