# Parts share the rows and the changes evenly, whether a subscription is one shard or thousands,
# and a large snapshot is no slower for having parts.
name: spread-parts
seed: 44
duration_s: 25
store:
  nodes: 4
  shards: 4000
  data:
    - {range: [0, 1], rows_per_shard: 40000, value_bytes: [[100, 1]]}
    - {range: [1, 4000], rows_per_shard: 40, value_bytes: [[100, 1]]}
  initial_setup_ms: 80
pullers: {count: 2, cores: 2}
writes:
  - {id: products, range: [0, 1], changes_per_s: 1000, zipf_s: 0}
  - {id: orders, range: [1, 4000], changes_per_s: 2000, zipf_s: 0}
timeline:
  - {at_s: 1, do: create_subscription, id: products, range: [0, 1], parts: 4}
  - {at_s: 3, do: create_subscription, id: orders, range: [1, 4000], parts: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: spread, subs: all, max_share: 0.1, basis: derived}
  - {check: go_live_ratio, subs: [orders], under: 1.2, basis: goal}
