# Storage nodes freeze during a scan, long enough for the pullers to give them up.
# What was sent meanwhile reaches a node all at once when it wakes, and must be within the cap.
name: paused-nodes
seed: 31
duration_s: 26
drain_s: 30
wall_limit_s: 120
store:
  nodes: 4
  shards: 2400
  data:
    - {range: [0, 2400], rows_per_shard: 20, value_bytes: [[100, 1]]}
  scan_slots_per_node: 3
  initial_setup_ms: 80
  failover_s: 4
pullers: {count: 3, cores: 1}
writes:
  - {id: shop, range: [0, 2400], changes_per_s: 500, zipf_s: 0.9, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 2400]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 2400], start: snapshot}
  - {at_s: 3, do: pause_node, nodes: [0, 1], for_s: 1.5, every_s: 6, times: 4}
  - {at_s: 3.3, do: pause_node, nodes: [1, 2], for_s: 2.5, every_s: 6, times: 4}
  - {at_s: 3.6, do: pause_node, nodes: [2, 3], for_s: 3.5, every_s: 6, times: 4}
  - {at_s: 10, do: pause_node, nodes: [3, 4], for_s: 7}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
