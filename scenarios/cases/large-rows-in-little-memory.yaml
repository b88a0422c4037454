# Rows of 6 MB at the least memory that holds them: live, in transactions, in snapshots and in catch-ups, beside consumers that stop reading.
name: large-rows-in-little-memory
seed: 5
duration_s: 25
drain_s: 90
wall_limit_s: 200
store:
  nodes: 6
  shards: 48
  data: [{range: [0, 48], rows_per_shard: 2, value_bytes: [[6000000, 1]]}]
  initial_setup_ms: 10
  scan_mib_s_per_slot: 100
pullers: {count: 2, cores: 32, memory_gib: 0.25, disk_gib: 0.1}
writes:
  - {id: w, range: [0, 48], changes_per_s: 2, delete_share: 0.03, txn_rows: 2, txn_ms: 20}
subscriptions:
  - {id: direct, count: 4, stride: 0, range: [0, 48]}
  - {id: plain, count: 6, stride: 0, range: [0, 48], via: gateway}
  - {id: away, count: 4, stride: 0, range: [0, 48], via: gateway}
  - {id: far, count: 2, stride: 0, range: [0, 48]}
timeline:
  - {at_s: 1, do: pause_consumer, subs: [away, far], for_s: 14}
  - {at_s: 5, do: create_subscription, id: new, count: 2, stride: 0, range: [0, 48], start: rolling, via: gateway}
  - {at_s: 10, do: transaction, range: [0, 48], rows: 8, open_s: 2, outcome: commit, every_s: 5, times: 2}
  - {at_s: 16, do: change_leaders, range: [0, 48], shards: 48}
  - {at_s: 16, do: create_subscription, id: past, count: 2, stride: 0, range: [0, 48], start: past, ago_s: 15}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
