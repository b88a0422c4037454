# Pipelined transactions, with values on both sides of the size that a commit carries, among leader changes and faults.
# The brief ones flush again while a catch-up scans, the long ones are registered again behind, and the slow ones send heartbeats.
# Faults leave locks behind for up to 20 s, so lag is not judged, but every commit must arrive in the end.
name: pipelined-in-faults
seed: 83
duration_s: 40
drain_s: 40
store:
  nodes: 3
  shards: 24
  data: [{range: [0, 24], rows_per_shard: 20, value_bytes: [[251, 0.5], [257, 0.5]]}]
  catchup_setup_ms: 100
  # The clients back off for seconds from a shard with no leader, and would commit next to nothing.
  handoff_ms: 5
  routing_stale_ms: 5
pullers: {count: 3}
writes:
  - {id: brief, range: [0, 24], changes_per_s: 300, delete_share: 0.2, txn_rows: 2, txn_ms: 300, rollback_share: 0.1, clients: 2, flushes: 4}
  - {id: long, range: [0, 16], changes_per_s: 80, delete_share: 0.2, txn_rows: 4, txn_ms: 2600, rollback_share: 0.1, clients: 2, flushes: 8}
  - {id: slow, range: [0, 8], changes_per_s: 10, delete_share: 0.2, txn_rows: 2, txn_ms: 22000, clients: 2, flushes: 2}
subscriptions:
  - {id: everything, count: 3, range: [0, 24]}
  - {id: fresher, range: [16, 24]}
timeline:
  - {at_s: 2, do: change_leaders, range: [0, 24], shards: 4, every_s: 0.3, times: 100}
  - {at_s: 2, do: random_faults, until_s: 35, mean_gap_s: 2}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
