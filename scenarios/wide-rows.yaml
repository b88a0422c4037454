# One puller on 8 cores delivers 400 MiB a second of 1 KiB rows to one subscription.
# Time 0 comes while the cold start may still be 5 s behind, so the sustained lag is measured from 5 s on.
name: wide-rows
seed: 23
duration_s: 35
drain_s: 10
wall_limit_s: 120
store:
  nodes: 20
  shards: 20000
  data:
    - {range: [0, 20000], rows_per_shard: 500, value_bytes: [[1024, 1]]}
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
pullers: {count: 1, cores: 8, memory_gib: 4, disk_gib: 6}
writes:
  - {id: load, range: [0, 20000], changes_per_s: 410000, zipf_s: 0, delete_share: 0, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: sink, range: [0, 20000]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, window_s: [0, 5], stat: max, under_s: 5, basis: derived}
  - {check: lag, subs: standing, window_s: [5, 35], stat: p99, under_s: 1, basis: goal}
