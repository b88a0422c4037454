# What `fairfeed-lab up` plays by default. It suits two cores.
name: demo
seed: 1
store:
  nodes: 4
  shards: 8031
  data:
    - {range: [0, 8000], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}
    - {range: [8000, 8001], rows_per_shard: 0}
    - {range: [8001, 8031], rows_per_shard: 40, value_bytes: [[64, 1]]}
  scan_slots_per_node: 4
  initial_setup_ms: 50
pullers: {count: 3}
tables:
  - {name: larkspur.orders, range: [8001, 8021], partitions: 2}
  - {name: larkspur.carts, range: [8021, 8026]}
  - {name: larkspur.returns, range: [8026, 8031]}
writes:
  - {id: shop, range: [0, 8000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: sales, range: [8001, 8031], changes_per_s: 10, delete_share: 0.1, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 5000]}
  - {id: cache, range: [0, 8000], pieces: 50, cover: 0.3}
  - {id: billing, range: [100, 900], via: gateway}
timeline:
  - {at_s: 3, do: create_subscription, id: analyst, range: [400, 7600], start: snapshot}
  - {at_s: 8, do: change_leaders, range: [0, 8000], shards: 100, over_s: 1}
  - {at_s: 10, do: split, range: [0, 8000], shards: 200, parts: 2, over_s: 10}
  - {at_s: 10, do: move, range: [0, 8000], shards: 200, over_s: 10}
