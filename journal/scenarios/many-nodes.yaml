# Three pullers, each with the nodes, shards and traffic of one of thirty in tenfold.yaml. Pages are ten times
# as slow, so that the scan goes at that pace too. It ends before the scan does.
name: many-nodes
seed: 1
duration_s: 50
drain_s: 5
wall_limit_s: 130
store:
  nodes: 600
  shards: 500000
  data:
    - {range: [0, 200000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200000, 200300], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200300, 500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
  scan_slots_per_node: 6
  initial_setup_ms: 800
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, cores: 8, memory_gib: 6, disk_gib: 6}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 400000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 5, range: [0, 400000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 6, range: [10000, 60000], stride: 80000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [25000, 475000], start: snapshot}
  - {at_s: 20, do: change_leaders, range: [0, 500000], shards: 2000, over_s: 1}
  - {at_s: 30, do: split, range: [0, 500000], shards: 3300, parts: 2, over_s: 20}
  - {at_s: 30, do: move, range: [0, 500000], shards: 3300, over_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 50], stat: p99, under_s: 1, basis: goal}
