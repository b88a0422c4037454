# Shards lose every replica, and PD gives their keys new, empty ones at version 1. Their subscriber
# must get an error that says so, and the other must not notice. The split raises their version first.
name: unsafe-recovery
seed: 67
duration_s: 30
store:
  nodes: 3
  shards: 20
  data: [{range: [0, 20], rows_per_shard: 20, value_bytes: [[100, 1]]}]
pullers: {count: 1}
writes:
  - {id: shop, range: [0, 20], changes_per_s: 500}
subscriptions:
  - {id: bereaved, range: [0, 5]}
  - {id: spared, range: [10, 20]}
timeline:
  - {at_s: 1, do: split, range: [0, 5], shards: 5}
  - {at_s: 3, do: lose_shards, range: [0, 5], shards: 2}
pass:
  - {check: safety, basis: promise}
  - {check: served_or_error, subs: bereaved, by_s: 30, basis: promise}
  - {check: lag, subs: spared, stat: p99, under_s: 5, basis: promise}
