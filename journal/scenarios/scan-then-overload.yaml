# scan-stalls-third.yaml, after which the writes double, a node dies, and one of the two pullers is killed for 10 s.
# Its lag check cannot hold through those faults. What matters is whether the lag comes down again.
name: scan-then-overload
seed: 6021
duration_s: 190
drain_s: 15
wall_limit_s: 400
store:
  nodes: 27
  shards: 666000
  data:
    - {range: [0, 6660], rows_per_shard: 90, value_bytes: [[150, 0.85], [1200, 0.15]]}
    - {range: [6660, 533000], rows_per_shard: 2, value_bytes: [[150, 1.0]]}
    - {range: [533000, 666000], rows_per_shard: 0, value_bytes: [[150, 1.0]]}
  resolved_interval_ms: 1000
  late_first_listing: true
  leader_check_timeout_s: 5
  scan_slots_per_node: 6
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
  stream_timeout_s: 3
  initial_setup_ms: 15
  catchup_setup_ms: 6
  history_retention_s: 600
  history_hold_s: 3600
  handoff_ms: 50
  failover_s: 15
  routing_stale_ms: 200
pullers: {count: 2, cores: 1, memory_gib: 1.3, disk_gib: 4}
writes:
  - {id: busy, range: [0, 6660], changes_per_s: 13300, zipf_s: 0.9, delete_share: 0.04, txn_rows: 4, txn_ms: 20}
  - {id: quiet, range: [6660, 533000], changes_per_s: 1000, zipf_s: 0.8, delete_share: 0.05, txn_rows: 1, txn_ms: 5}
subscriptions:
  - {id: mirror, range: [0, 666000], parts: 3}
  - {id: index, range: [0, 666000], pieces: 1333, cover: 0.2}
  - {id: customer, count: 666, range: [0, 500], stride: 500}
  - {id: invoices, range: [0, 6660], via: gateway}
timeline:
  - {at_s: 15, do: create_subscription, id: archive, range: [0, 666000], start: snapshot, parts: 3}
  - {at_s: 17, do: merge, range: [533000, 666000], shards: 8000, parts: 2, over_s: 60}
  - {at_s: 25, do: create_subscription, id: newcomer, count: 13, range: [333000, 333500], stride: 500, start: snapshot, over_s: 30}
  - {at_s: 35, do: set_write_rate, stream: busy, changes_per_s: 26600}
  - {at_s: 35, do: set_write_rate, stream: quiet, changes_per_s: 2000}
  - {at_s: 55, do: kill_node, nodes: [3, 4]}
  - {at_s: 90, do: kill_puller, pullers: [1]}
  - {at_s: 100, do: restart_puller, pullers: [1]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [15, 185], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [archive, newcomer], within_s: 15, basis: promise}
