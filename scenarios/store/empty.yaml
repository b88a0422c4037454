# Shards with no rows, and puts with no value. An empty value is not a delete, nor a lock's heartbeat.
name: empty
seed: 63
duration_s: 8
store:
  nodes: 3
  shards: 60
  data:
    - {range: [0, 20], rows_per_shard: 0}
    - {range: [20, 40], rows_per_shard: 20, value_bytes: [[0, 0.6], [600, 0.4]]}
    - {range: [40, 60], rows_per_shard: 0, value_bytes: [[0, 0.5], [20, 0.5]]}
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 60], changes_per_s: 1000, delete_share: 0.2, txn_ms: 20, rollback_share: 0.1}
subscriptions:
  - {id: everything, range: [0, 60]}
  - {id: nothing, range: [0, 20]}
timeline:
  - {at_s: 1, do: transaction, range: [30, 60], rows: 100, open_s: 0.5}
  - {at_s: 2, do: create_subscription, id: analyst, range: [0, 60], start: snapshot}
  - {at_s: 2, do: create_subscription, id: disappointed, range: [5, 15], start: snapshot}
  - {at_s: 3, do: merge, range: [0, 60], shards: 20}
  - {at_s: 4, do: split, range: [0, 60], shards: 20}
pass:
  - {check: safety, basis: promise}
  - {check: live, subs: [analyst, disappointed], by_s: 8, basis: derived}
  - {check: drained, basis: derived}
