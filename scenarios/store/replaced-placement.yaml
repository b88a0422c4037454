# A new member of PD takes the lead, and the one that the pullers were started with leaves.
# Their catalog is in PD's etcd, so they must have followed it to accept another subscription.
name: replaced-placement
seed: 68
duration_s: 40
store:
  nodes: 2
  shards: 20
  data: [{range: [0, 20], rows_per_shard: 20, value_bytes: [[100, 1]]}]
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 20], changes_per_s: 200}
subscriptions:
  - {id: everything, range: [0, 20]}
timeline:
  - {at_s: 1, do: replace_placement, for_s: 31}
  - {at_s: 34, do: create_subscription, id: analyst, range: [0, 20], start: snapshot}
pass:
  - {check: safety, basis: promise}
  - {check: live, subs: analyst, by_s: 40, basis: derived}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: drained, basis: derived}
