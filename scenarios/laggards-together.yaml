# Eight subscriptions need the same 20 s of history from the store at once, as they do when a slice's log is lost.
name: laggards-together
seed: 35
duration_s: 60
drain_s: 10
wall_limit_s: 200
store:
  nodes: 8
  shards: 60000
  data:
    - {range: [0, 60000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}
pullers: {count: 1, cores: 4, memory_gib: 3, disk_gib: 6}
writes:
  - {id: shop, range: [0, 60000], changes_per_s: 48000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: cache, range: [0, 60000]}
timeline:
  - {at_s: 20, do: create_subscription, id: past, count: 8, stride: 0, range: [0, 60000], start: past, ago_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: live, subs: [past], by_s: 50, basis: derived}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
