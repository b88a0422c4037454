# One puller reads the history of 100,000 nearly idle shards, for a consumer that was away while the puller restarted.
name: history-speed
seed: 1
duration_s: 60
drain_s: 30
wall_limit_s: 150
store:
  nodes: 20
  shards: 100000
  data:
    - {range: [0, 100000], rows_per_shard: 20, value_bytes: [[100, 1]]}
  resolved_interval_ms: 1000
  history_hold_s: 600
pullers: {count: 1, cores: 2, memory_gib: 2, disk_gib: 2}
writes:
  - {id: shop, range: [0, 100000], changes_per_s: 10000, zipf_s: 0.5}
subscriptions:
  - {id: search, range: [0, 100000]}
  - {id: audit, range: [0, 100000]}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [search], for_s: 24}
  - {at_s: 12, do: kill_puller, pullers: [0]}
  - {at_s: 13, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
