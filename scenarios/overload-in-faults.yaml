# Watermarks are held while pullers have no CPU to spare: one drains, two nodes restart, and another puller freezes.
# Every change of leg then replays all that it was sent meanwhile, which must not keep the feeds from recovering.
name: overload-in-faults
seed: 36
duration_s: 100
drain_s: 15
wall_limit_s: 200
store:
  nodes: 60
  shards: 500000
  data:
    - {range: [0, 200000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200000, 200300], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200300, 500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 200
  scan_slots_per_node: 6
  initial_setup_ms: 80
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  history_retention_s: 60
  history_hold_s: 600
  handoff_ms: 50
  failover_s: 3
  routing_stale_ms: 200
pullers: {count: 3, cores: 4, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 5, range: [0, 400000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 6, range: [10000, 60000], stride: 80000, via: gateway}
timeline:
  - {at_s: 6, do: create_subscription, id: analyst, range: [25000, 475000], start: past, ago_s: 1}
  - {at_s: 10, do: stop_puller, pullers: [1], for_s: 1.1}
  - {at_s: 14, do: kill_node, nodes: [55, 56], for_s: 2.2}
  - {at_s: 16, do: kill_node, nodes: [32, 33], for_s: 3.6}
  - {at_s: 27, do: pause_puller, pullers: [0], for_s: 4.6}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: all, within_s: 30, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
