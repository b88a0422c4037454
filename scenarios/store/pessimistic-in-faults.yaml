# Pessimistic transactions that wait for each other's locks and share one, among leader changes and faults.
# Faults leave locks behind for up to 20 s, so lag is not judged, but every commit must arrive in the end.
name: pessimistic-in-faults
seed: 84
duration_s: 40
drain_s: 40
store:
  nodes: 3
  shards: 24
  data: [{range: [0, 24], rows_per_shard: 20, value_bytes: [[251, 0.5], [257, 0.5]]}]
  r_keys: [20, 22]
  handoff_ms: 5
  routing_stale_ms: 5
pullers: {count: 3}
writes:
  - {id: brief, range: [0, 24], changes_per_s: 300, delete_share: 0.2, txn_rows: 3, rollback_share: 0.1, clients: 2, pessimistic: true}
  - {id: long, range: [0, 24], changes_per_s: 30, delete_share: 0.2, txn_rows: 3, txn_ms: 1500, clients: 2, pessimistic: true}
subscriptions:
  - {id: everything, count: 3, range: [0, 24]}
timeline:
  - {at_s: 2, do: change_leaders, range: [0, 24], shards: 4, every_s: 0.3, times: 100}
  - {at_s: 2, do: random_faults, until_s: 35, mean_gap_s: 2}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
