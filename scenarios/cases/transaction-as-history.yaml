# One transaction of 170 MB, with a few rows of 700 KB, commits at 8 s. It is too large for the feed, so it is read as history.
name: transaction-as-history
seed: 5
duration_s: 25
drain_s: 90
store:
  nodes: 4
  shards: 4
  data: [{range: [0, 4], rows_per_shard: 500, value_bytes: [[200, 0.98], [700000, 0.02]]}]
  resolved_interval_ms: 1000
  catchup_setup_ms: 100
  catchup_waits_for_backlog: true
pullers: {count: 1, cores: 2, memory_gib: 0.25, disk_gib: 1}
writes:
  - {id: shop, range: [0, 4], changes_per_s: 200, zipf_s: 0}
subscriptions:
  - {id: a, range: [0, 4]}
  - {id: b, range: [0, 4]}
timeline:
  - {at_s: 2, do: transaction, range: [0, 4], rows: 12000, open_s: 6, outcome: commit}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: all, by_s: 21, basis: derived}
