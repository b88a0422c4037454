# One client dies with its locks in place, and nobody but fairfeed will resolve them. Another keeps a
# transaction open for 15 s, which must commit untouched. The store groups their shards with the
# neighbour's, which stays fresh all the same. A snapshot meets the locks of both.
name: abandoned-transaction
seed: 15
duration_s: 25
store:
  nodes: 3
  shards: 1500
  data: [{range: [0, 1500], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}]
  initial_setup_ms: 10
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 1500], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: abandoned, range: [0, 50]}
  - {id: neighbour, range: [50, 1450]}
  - {id: patient, range: [1450, 1500]}
timeline:
  - {at_s: 2, do: transaction, range: [0, 50], rows: 200, open_s: 6, outcome: abandon}
  - {at_s: 3, do: transaction, range: [1450, 1500], rows: 200, open_s: 15, outcome: commit}
  - {at_s: 5, do: create_subscription, id: analyst, range: [0, 1500], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [neighbour], stat: max, under_s: 5, basis: promise}
  - {check: recovered, subs: [abandoned], by_s: 13, basis: derived}
  - {check: recovered, subs: [patient], by_s: 20, basis: derived}
  - {check: live, subs: [analyst], by_s: 22, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 5, basis: derived}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: duplicates, subs: all, max_share: 0, max_rewinds: 0, basis: goal}
