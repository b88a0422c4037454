# For 20 s the writes are five times as many, and their deliveries no longer fit the puller's half of a core. Following the store still does.
# The one subscription of high priority reads as much as each of the others, and must not notice.
name: high-stays-fresh
seed: 1
duration_s: 70
drain_s: 20
store:
  nodes: 4
  shards: 4000
  data: [{range: [0, 4000], rows_per_shard: 200, value_bytes: [[100, 0.9], [600, 0.1]]}]
  resolved_interval_ms: 1000
pullers: {count: 1, cores: 1, pinned_cores: 1, cpu_rivals: 1, memory_gib: 2, disk_gib: 4}
writes:
  - {id: shop, range: [0, 4000], changes_per_s: 20000, zipf_s: 0.5, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: fraud, range: [0, 4000], priority: high}
  - {id: search, count: 6, stride: 0, range: [0, 4000]}
  - {id: cache, count: 6, stride: 0, range: [0, 4000], via: gateway}
timeline:
  - {at_s: 5, do: set_write_rate, stream: shop, changes_per_s: 100000, for_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [fraud], stat: max, under_s: 5, basis: promise}
  - {check: over_capacity, subs: all, said: true, basis: promise}
  - {check: recovered, subs: all, by_s: 65, basis: derived}
  - {check: over_capacity, subs: all, window_s: [65, 70], said: false, basis: derived}
  - {check: drained, subs: all, basis: derived}
