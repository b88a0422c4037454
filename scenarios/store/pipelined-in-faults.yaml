# Many long pipelined transactions, with values on both sides of the size that a commit carries, among leader changes and faults.
# Faults leave their locks behind for up to 20 s, so lag is not judged, but every commit must arrive in the end.
name: pipelined-in-faults
seed: 83
duration_s: 40
drain_s: 40
store:
  nodes: 3
  shards: 24
  data: [{range: [0, 24], rows_per_shard: 20, value_bytes: [[251, 0.5], [257, 0.5]]}]
  catchup_setup_ms: 20
pullers: {count: 3}
writes:
  - {id: bulk, range: [0, 24], changes_per_s: 160, delete_share: 0.2, txn_rows: 4, txn_ms: 2600, rollback_share: 0.1, clients: 40, flushes: 8}
subscriptions:
  - {id: everything, count: 3, range: [0, 24]}
timeline:
  - {at_s: 2, do: change_leaders, range: [0, 24], shards: 8, every_s: 0.3, times: 100}
  - {at_s: 2, do: random_faults, until_s: 35, mean_gap_s: 2}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
