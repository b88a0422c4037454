# Ingested files and range deletes, which the live feed never carries. Catch-ups and snapshots may meet
# the ingested rows, and must then have them right. Every other change arrives as usual.
name: imports
seed: 66
duration_s: 8
store:
  nodes: 3
  shards: 30
  data: [{range: [0, 30], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}]
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 30], changes_per_s: 500, delete_share: 0.1, txn_ms: 20}
subscriptions:
  - {id: everything, range: [0, 30]}
timeline:
  - {at_s: 1, do: ingest, range: [0, 30], shards: 10, rows: 20, every_s: 1, times: 5}
  - {at_s: 1.05, do: change_leaders, range: [0, 30], shards: 10, every_s: 1, times: 5}
  - {at_s: 3.5, do: create_subscription, id: analyst, range: [0, 30], start: snapshot}
  - {at_s: 3.6, do: delete_range, range: [0, 30], shards: 15, over_s: 2}
pass:
  - {check: safety, basis: promise}
  - {check: drained, basis: derived}
