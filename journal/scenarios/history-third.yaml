# A third of Larkspur. A consumer returns with a debt of 45 s that no log has, and the puller reads all of it from the store.
name: history-third
seed: 1
duration_s: 80
drain_s: 40
wall_limit_s: 180
store:
  nodes: 20
  shards: 166000
  data:
    - {range: [0, 66000], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [66000, 66100], rows_per_shard: 20000, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [66100, 166000], rows_per_shard: 60, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  catchup_setup_ms: 2
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
  history_hold_s: 600
pullers: {count: 1, cores: 4, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 166000], changes_per_s: 133000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 166000]}
  - {id: audit, range: [0, 166000]}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [search], for_s: 45}
  - {at_s: 30, do: kill_puller, pullers: [0]}
  - {at_s: 31, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: [audit], window_s: [46, 80], stat: p99, under_s: 5, basis: promise}
