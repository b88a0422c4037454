# ../../scenarios/zone-lost.yaml with every third node in the zone, and not the first twenty.
# The stand-in then spreads their shards about evenly over the others. See ../zones.md.
name: zone-lost-evenly
seed: 5311
duration_s: 240
drain_s: 30
wall_limit_s: 380
store:
  nodes: 60
  shards: 500000
  data:
    - {range: [0, 200000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200000, 200300], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [200300, 500000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 6, zones: 3, cores: 3, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 500000], changes_per_s: 400000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: till, range: [20000, 30000], clients: 8, changes_per_s: 1000, zipf_s: 0.9, delete_share: 0.05, txn_rows: 3, txn_ms: 0}
subscriptions:
  - {id: search, count: 4, range: [0, 300000], stride: 66666}
  - {id: cache, count: 10, range: [0, 100000], stride: 44444}
  - {id: fraud, count: 5, range: [20000, 30000], stride: 100000}
  - {id: risk, count: 5, range: [0, 400000], stride: 25000, pieces: 500, cover: 0.1}
  - {id: billing, count: 6, range: [10000, 60000], stride: 80000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [25000, 475000], start: snapshot}
  - {at_s: 40, do: pause_node, nodes: [0, 1], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [3, 4], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [6, 7], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [9, 10], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [12, 13], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [15, 16], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [18, 19], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [21, 22], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [24, 25], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [27, 28], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [30, 31], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [33, 34], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [36, 37], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [39, 40], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [42, 43], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [45, 46], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [48, 49], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [51, 52], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [54, 55], for_s: 80}
  - {at_s: 40, do: pause_node, nodes: [57, 58], for_s: 80}
  - {at_s: 40, do: pause_puller, pullers: [0, 3], for_s: 80}
  - {at_s: 40, do: pause_placement, for_s: 7}
  - {at_s: 40, do: kill_consumer, subs: [cache-0, billing-1], for_s: 18}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [92, 240], stat: max, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: retry_rate, per_shard_per_s: 2, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 240, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: standing, by_s: 77, basis: goal}
