# A fifth of Larkspur with no scan. A ten-row transaction stays open for 30 s in the keys of search-0 and fraud-0.
name: longtxn
seed: 1
duration_s: 60
drain_s: 15
wall_limit_s: 260
store:
  nodes: 12
  shards: 100000
  data:
    - {range: [0, 40000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [40000, 40060], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [40060, 100000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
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
pullers: {count: 3, cores: 2, memory_gib: 1, disk_gib: 2}
writes:
  - {id: shop, range: [0, 100000], changes_per_s: 80000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 60000], stride: 13333}
  - {id: cache, count: 10, range: [0, 20000], stride: 8888}
  - {id: fraud, count: 5, range: [4000, 6000], stride: 20000}
  - {id: risk, count: 5, range: [0, 80000], stride: 5000, pieces: 100, cover: 0.1}
  - {id: billing, count: 6, range: [2000, 12000], stride: 16000, via: gateway}
timeline:
  - {at_s: 15, do: transaction, range: [4000, 4010], rows: 10, open_s: 30, outcome: commit}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: row_latency, subs: [search-0], window_s: [0, 14], stat: p99, under_s: 5, basis: report}
  - {check: row_latency, subs: [search-0], window_s: [15, 50], stat: p99, under_s: 5, basis: report}
  - {check: row_latency, subs: [fraud-0], window_s: [15, 50], stat: p99, under_s: 5, basis: report}
  - {check: row_latency, subs: [search-3], window_s: [15, 50], stat: p99, under_s: 5, basis: report}
