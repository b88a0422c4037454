# Larkspur. All pullers lose their logs while one consumer of every shard is away, so it returns to 60 s of debt that only the store has.
name: history-larkspur
seed: 1
duration_s: 120
drain_s: 40
wall_limit_s: 260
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
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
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
  - {id: lake, range: [0, 500000]}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [lake], for_s: 60}
  - {at_s: 30, do: kill_puller, pullers: [0, 1, 2]}
  - {at_s: 31, do: restart_puller, pullers: [0, 1, 2], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [search, cache, fraud, risk, billing], window_s: [61, 120], stat: p99, under_s: 5, basis: promise}
  - {check: recovered, subs: [lake], by_s: 115, basis: derived}
