# Pipelined transactions lock each key three times, as a put or a delete, and only the last counts.
# Slow catch-ups after leader changes let a newer live lock overtake the older one that the scan found.
name: pipelined
seed: 62
duration_s: 12
store:
  nodes: 3
  shards: 12
  data: [{range: [0, 12], rows_per_shard: 1, value_bytes: [[100, 0.5], [600, 0.5]]}]
  catchup_setup_ms: 150
pullers: {count: 2}
writes:
  - {id: bulk, range: [0, 12], changes_per_s: 160, delete_share: 0.3, txn_rows: 4, txn_ms: 300, rollback_share: 0.1, clients: 2, flushes: 3}
subscriptions:
  - {id: everything, range: [0, 12]}
timeline:
  - {at_s: 2, do: change_leaders, range: [0, 12], shards: 4, every_s: 1, times: 8}
pass:
  - {check: safety, basis: promise}
  - {check: lag, stat: p99, under_s: 5, basis: promise}
  - {check: drained, basis: derived}
