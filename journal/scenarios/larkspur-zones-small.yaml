# A fortieth of larkspur-zones with no faults, for two cores. With timeline=[] it counts live changes alone.
name: larkspur-zones-small
seed: 1
duration_s: 100
drain_s: 30
wall_limit_s: 200
store:
  nodes: 6
  zones: 3
  shards: 12501
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 5001], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [5001, 5008], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [5008, 12501], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 160
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  safe_ts_interval_s: 10
pullers: {count: 3, zones: 3, cores: 2, memory_gib: 1, disk_gib: 1}
tables:
  - {name: shop.items, range: [1, 5501], count: 220}
  - {name: depot.stock, range: [5501, 12501], count: 280}
writes:
  - {id: shop, range: [1, 12501], changes_per_s: 10000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 4, range: [0, 7500], stride: 1666}
  - {id: cache, by_name: true, count: 10, range: [0, 2500], stride: 1111}
  - {id: billing, by_name: true, count: 6, range: [500, 1750], stride: 2000, via: gateway}
timeline:
  - {at_s: 5, do: create_subscription, id: analyst, by_name: true, range: [625, 11875], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: zone_crossings, under: 2.5, basis: goal}
  - {check: page_crossings, window_s: [15, 100], max_share: 0.05, basis: goal}
