# Every shard has a learner on a TiFlash store, and shard 15 starts at a key that cannot be decoded.
# Neither may keep a puller from serving the other keys.
name: odd-routes
seed: 69
duration_s: 6
store:
  nodes: 3
  shards: 20
  data: [{range: [0, 20], rows_per_shard: 20, value_bytes: [[100, 1]]}]
  tiflash: true
  unencoded_boundary: 15
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 20], changes_per_s: 200}
subscriptions:
  - {id: below, range: [0, 10]}
timeline:
  - {at_s: 1, do: create_subscription, id: above, range: [17, 20], start: snapshot}
  - {at_s: 2, do: change_leaders, range: [0, 20], shards: 10}
pass:
  - {check: safety, basis: promise}
  - {check: live, subs: above, by_s: 6, basis: derived}
  - {check: drained, basis: derived}
