# terabyte.yaml's nodes, pullers and parts at an eighth of the speed, for four cores. It shows the rate, and does not finish.
name: terabyte-slowed
seed: 5302
duration_s: 46
drain_s: 1
wall_limit_s: 120
store:
  nodes: 24
  shards: 3000
  data:
    - {range: [0, 3000], rows_per_shard: 96000, value_bytes: [[1000, 1.0]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 16
  catchup_setup_ms: 20
  scan_mib_s_per_slot: 1.75
pullers: {count: 3, cores: 2, memory_gib: 3, disk_gib: 1}
writes:
  - {id: shop, range: [0, 40], changes_per_s: 1000, zipf_s: 0.8}
subscriptions:
  - {id: search, range: [0, 300]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, range: [0, 3000], start: rolling, parts: 8}
pass:
  - {check: scan_cap, basis: promise}
