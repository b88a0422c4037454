# The least that gives every role something to do.
name: tiny
seed: 1
duration_s: 4
drain_s: 60
store:
  nodes: 2
  shards: 40
  data:
    - {range: [0, 40], rows_per_shard: 10, value_bytes: [[50, 1]]}
writes:
  - {id: shop, range: [0, 40], changes_per_s: 200, zipf_s: 0.9, delete_share: 0.1}
  - {id: till, range: [0, 40], clients: 1, changes_per_s: 20, txn_rows: 2, txn_ms: 5, rollback_share: 0.2}
subscriptions:
  - {id: search, range: [0, 30], parts: 2}
timeline:
  - {at_s: 0.5, do: create_subscription, id: analyst, range: [5, 40], parts: 2, via: gateway}
  - {at_s: 1, do: partition, pullers: [0], nodes: [1, 2], for_s: 0.5}
  - {at_s: 2, do: split, range: [0, 40], shards: 4}
pass:
  - {check: safety, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, basis: derived}
