# The store writes 50 MB/s. Two consumers stop for a minute, so 3 GB goes to disk and is read back.
name: spill
seed: 1
duration_s: 100
drain_s: 30
store:
  nodes: 4
  shards: 4000
  data: [{range: [0, 4000], rows_per_shard: 100, value_bytes: [[500, 1]]}]
pullers: {count: 1, cores: 4, memory_gib: 1, disk_gib: 6}
writes:
  - {id: shop, range: [0, 4000], changes_per_s: 100000, zipf_s: 0.9, delete_share: 0.03}
subscriptions:
  - {id: prompt, range: [0, 4000]}
  - {id: wide, range: [0, 4000]}
  - {id: narrow, range: [1000, 1200]}
timeline:
  - {at_s: 5, do: pause_consumer, subs: [narrow], for_s: 50}
  - {at_s: 5, do: pause_consumer, subs: [wide], for_s: 60}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [prompt], window_s: [0, 100], stat: p99, under_s: 5, basis: report}
