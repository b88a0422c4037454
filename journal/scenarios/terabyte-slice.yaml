# A sixth of terabyte.yaml's nodes and a 120th of its data, for a floor of 24 s.
name: terabyte-slice
seed: 1
duration_s: 36
drain_s: 20
wall_limit_s: 120
store:
  nodes: 4
  shards: 88
  data: [{range: [0, 88], rows_per_shard: 96000, value_bytes: [[1000, 1.0]]}]
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 2
  catchup_setup_ms: 20
  scan_mib_s_per_slot: 14
pullers: {count: 2, cores: 2, memory_gib: 3, disk_gib: 2}
writes:
  - {id: shop, range: [0, 88], changes_per_s: 5000, zipf_s: 0.8, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 30]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, range: [0, 88], start: rolling, parts: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: go_live_ratio, subs: [analyst], under: 1.1, basis: goal}
