# The store writes 10 MB/s, a third of it to one key, and the log holds about 5 s in memory and 10 s more on disk.
# Three consumers stop: for a time that memory covers, that the disk covers, and that only the store's
# history does, which GC would have taken but for the hold. All rejoin, and the fourth notices nothing.
name: laggard
seed: 22
duration_s: 55
store:
  nodes: 3
  shards: 1000
  data: [{range: [0, 1000], rows_per_shard: 50, value_bytes: [[2000, 1]]}]
  history_retention_s: 5
pullers: {count: 1, memory_gib: 0.25, disk_gib: 0.125}
writes:
  - {id: shop, range: [0, 1000], changes_per_s: 5000, zipf_s: 0.9, hot_keys: 1, hot_share: 0.33, delete_share: 0.03}
subscriptions:
  - {id: prompt, range: [0, 1000]}
  - {id: memory, range: [0, 1000]}
  - {id: disk, range: [0, 1000]}
  - {id: history, range: [0, 1000]}
timeline:
  - {at_s: 2, do: pause_consumer, subs: [history], for_s: 33}
  - {at_s: 4, do: pause_consumer, subs: [memory], for_s: 3}
  - {at_s: 8, do: pause_consumer, subs: [disk], for_s: 12}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [prompt], stat: p99, under_s: 5, basis: promise}
  - {check: recovered, subs: [memory], by_s: 9, basis: derived}
  - {check: recovered, subs: [disk], by_s: 25, basis: derived}
  - {check: recovered, subs: [history], by_s: 50, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [prompt], stat: p99, under_s: 1, basis: goal}
