# Keys that begin with r, which TiKV's live feed misses or fails on. They fill shards 21 to 29, and share
# shard 20 with other keys. Every subscription must get every change, and the neighbour must stay fresh.
name: r-keys
seed: 61
duration_s: 12
store:
  nodes: 3
  shards: 40
  data: [{range: [0, 40], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}]
  r_keys: [20.5, 30]
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 40], changes_per_s: 400, delete_share: 0.1, txn_ms: 20, rollback_share: 0.1}
  - {id: tills, range: [19, 23], changes_per_s: 40, delete_share: 0.2, txn_rows: 2, clients: 1}
subscriptions:
  - {id: everything, range: [0, 40]}
  - {id: refunds, range: [22, 28]}
  - {id: neighbour, range: [15, 20.5]}
  - {id: elsewhere, range: [0, 10]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, range: [18, 32], start: snapshot}
  - {at_s: 3, do: transaction, range: [20, 25], rows: 200, open_s: 1}
  - {at_s: 6, do: change_leaders, range: [18, 32], shards: 8, over_s: 2}
pass:
  - {check: safety, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: drained, basis: derived}
