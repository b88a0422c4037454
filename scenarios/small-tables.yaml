# larkspur-tables.yaml in miniature, for a laptop and for tests. Both kinds of snapshot meet each DDL,
# and so do a consumer that was away and one that starts in the past.
name: small-tables
seed: 5
duration_s: 25
drain_s: 10
wall_limit_s: 60
store:
  nodes: 5
  shards: 5000
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 5000], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
  scan_slots_per_node: 4
  initial_setup_ms: 30
  failover_s: 2
pullers: {count: 3, memory_gib: 1, disk_gib: 1}
tables:
  - {name: shop.items, range: [1, 2401], count: 24}
  - {name: shop.orders, range: [2401, 2501]}
  - {name: shop.carts, range: [2501, 2601]}
  - {name: shop.visits, range: [2601, 2701], partitions: 4}
  - {name: depot.stock, range: [2701, 4901], count: 22}
writes:
  - {id: shop, range: [1, 5000], changes_per_s: 3000, zipf_s: 0.9, delete_share: 0.03, txn_ms: 20, rollback_share: 0.01}
  - {id: altered, range: [2401, 2701], changes_per_s: 800, zipf_s: 0.9, delete_share: 0.1, txn_ms: 20, rollback_share: 0.01}
  - {id: added, range: [4901, 5000], changes_per_s: 200, zipf_s: 0.9, delete_share: 0.1, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, range: [0, 3000], parts: 2}
  - {id: cache, by_name: true, range: [2000, 4000]}
  - {id: billing, by_name: true, range: [2300, 2800], via: gateway}
  - {id: archive, range: [2301, 2501]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, by_name: true, range: [250, 4750], start: snapshot}
  - {at_s: 2, do: create_subscription, id: replica, by_name: true, range: [1000, 3000], start: rolling}
  - {at_s: 3, do: kill_consumer, subs: [cache], for_s: 3}
  - {at_s: 4, do: add_column, table: shop.orders, every_s: 4, times: 2}
  - {at_s: 4, do: change_leaders, range: [0, 5000], shards: 100, over_s: 1}
  - {at_s: 5, do: truncate_table, table: shop.carts, range: [4901, 4975]}
  - {at_s: 5, do: split, range: [0, 1], shards: 1, parts: 3}
  - {at_s: 5, do: split, range: [0, 5000], shards: 200, parts: 2, over_s: 6}
  - {at_s: 5, do: move, range: [0, 5000], shards: 200, over_s: 6}
  - {at_s: 7, do: add_partition, table: shop.visits, range: [4975, 5000]}
  - {at_s: 9, do: merge, range: [0, 5000], shards: 200, parts: 2, over_s: 4}
  - {at_s: 12, do: create_subscription, id: audit, by_name: true, range: [2400, 2700], start: past, ago_s: 10, via: gateway}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [search, billing, archive], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst, replica], by_s: 25, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
