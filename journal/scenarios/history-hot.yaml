# Two shards of wide rows take 26 MB/s each. A consumer returns with a debt of 20 s that no log has.
name: history-hot
seed: 1
duration_s: 50
drain_s: 40
wall_limit_s: 150
store:
  nodes: 4
  shards: 2001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 1001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [1001, 1003], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [1003, 2001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
  history_hold_s: 600
pullers: {count: 1, cores: 4, memory_gib: 4, disk_gib: 8}
tables:
  - {name: shop.documents, range: [1, 2001], count: 2}
writes:
  - {id: spread, range: [1, 2001], changes_per_s: 800, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: hot, range: [1001, 1003], changes_per_s: 12900, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 2001]}
  - {id: audit, by_name: true, range: [0, 2001]}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [lake], for_s: 20}
  - {at_s: 15, do: kill_puller, pullers: [0]}
  - {at_s: 15.5, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: recovered, subs: [lake], by_s: 46, basis: derived}
