# Transactions are abandoned on shards that keep splitting, merging and moving, so the routes that the
# lock resolver has cached are always stale. Each lock lies just after the start of its shard.
name: abandoned-in-churn
seed: 1
duration_s: 150
drain_s: 25
wall_limit_s: 220
store:
  nodes: 6
  shards: 1200
  data: [{range: [0, 1200], rows_per_shard: 40, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 4
  history_retention_s: 30
  failover_s: 2
pullers: {count: 3, cores: 1}
writes:
  - {id: shop, range: [0, 1200], changes_per_s: 500, zipf_s: 0.9, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 1200]}
timeline:
  - {at_s: 1, do: change_leaders, range: [0, 1200], shards: 100, every_s: 2, times: 74}
  - {at_s: 2, do: move, range: [0, 1200], shards: 50, every_s: 5, times: 29}
  - {at_s: 3, do: split, range: [0, 1200], shards: 50, parts: 2, every_s: 5, times: 29}
  - {at_s: 5, do: merge, range: [0, 1200], shards: 100, parts: 2, every_s: 5, times: 29}
  - {at_s: 5, do: transaction, range: [500, 600], rows: 50, open_s: 2, outcome: abandon, every_s: 15, times: 10}
  - {at_s: 10, do: kill_node, nodes: [1, 2], for_s: 5, every_s: 15, times: 9}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: all, stat: max, under_s: 15, basis: derived}
