# One key takes 3.6 MB/s, a sixth of what a scan slot reads. A consumer misses 45 s of it (160 MB), which the restarted
# puller's 20 MiB of disk cannot hold.
name: late-on-a-hot-key
seed: 9112
duration_s: 130
drain_s: 5
store:
  nodes: 1
  shards: 20
  data: [{range: [0, 20], rows_per_shard: 100, value_bytes: [[4000, 1]]}]
  resolved_interval_ms: 1000
  scan_mib_s_per_slot: 21
pullers: {count: 1, cores: 2, memory_gib: 1, disk_gib: 0.02}
writes:
  - {id: shop, range: [0, 20], changes_per_s: 1000, zipf_s: 0, hot_keys: 1, hot_share: 0.9}
subscriptions:
  - {id: prompt, range: [0, 20]}
  - {id: others, count: 3, range: [19, 20]}
  - {id: late, range: [0, 20]}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [late], for_s: 45}
  - {at_s: 40, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: recovered, subs: [late], by_s: 125, basis: derived}
