# Transactions of 24 MB pass through a puller of 128 MiB while its shards' leaders move. Its peak is near the limit.
name: large-transactions-on-a-small-puller
seed: 34
duration_s: 45
store:
  nodes: 6
  shards: 20
  data: [{range: [0, 20], rows_per_shard: 6, value_bytes: [[100000, 1]]}]
pullers: {count: 1, memory_gib: 0.125}
writes:
  - {id: documents, range: [0, 20], changes_per_s: 5, zipf_s: 0}
subscriptions:
  - {id: archive, range: [0, 20]}
  - {id: search, range: [0, 20]}
timeline:
  - {at_s: 1, do: transaction, range: [0, 20], rows: 240, open_s: 0.2, outcome: commit, every_s: 3, times: 14}
  - {at_s: 2, do: transaction, range: [0, 20], rows: 240, delete_share: 1, open_s: 0.2, outcome: commit, every_s: 3, times: 14}
  - {at_s: 1, do: change_leaders, range: [0, 20], shards: 20, every_s: 2.3, times: 18}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: puller_limits, basis: derived}
