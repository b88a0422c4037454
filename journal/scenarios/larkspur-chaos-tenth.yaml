# A tenth of larkspur-chaos.yaml, with as many shards to a slot and a twentieth of its writes. It fills four cores.
name: larkspur-chaos-tenth
seed: 2893
duration_s: 290
drain_s: 40
wall_limit_s: 420
store:
  nodes: 6
  shards: 50000
  data:
    - {range: [0, 20000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20000, 20030], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [20030, 50000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 3, cores: 2, memory_gib: 2, disk_gib: 1}
writes:
  - {id: shop, range: [0, 50000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 30000], stride: 6666}
  - {id: cache, count: 10, range: [0, 10000], stride: 4444}
  - {id: fraud, count: 5, range: [2000, 3000], stride: 10000}
  - {id: risk, count: 5, range: [0, 40000], stride: 2500, pieces: 50, cover: 0.1}
  - {id: billing, count: 6, range: [1000, 6000], stride: 8000, via: gateway}
timeline:
  - {at_s: 25, do: random_faults, until_s: 255, mean_gap_s: 8}
  - {at_s: 10, do: create_subscription, id: analyst, range: [2500, 47500], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: all, within_s: 30, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: scan_cap, basis: report}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: report}
  - {check: lag, subs: standing, stat: max, under_s: 5, window_s: [0, 25], basis: report}
  - {check: lag, subs: standing, stat: max, under_s: 20, basis: goal}
