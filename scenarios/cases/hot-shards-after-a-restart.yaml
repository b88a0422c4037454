# Two shards are each written at 26 MB/s, which is more than a scan slot reads, and their only puller is down for 4 s.
# The debt of 260 MB does not fit the feed's memory, so four parts read it as history. A node's six slots read 132 MB/s,
# so that could take 2 s. The disk holds 30 s of the log, and a read that outlasts that must be made again.
name: hot-shards-after-a-restart
seed: 1
duration_s: 45
drain_s: 10
wall_limit_s: 120
store:
  nodes: 4
  shards: 2001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 501], rows_per_shard: 20, value_bytes: [[4000, 1]]}
    - {range: [501, 503], rows_per_shard: 20000, value_bytes: [[4000, 1]]}
    - {range: [503, 2001], rows_per_shard: 20, value_bytes: [[4000, 1]]}
  resolved_interval_ms: 1000
pullers: {count: 1, cores: 2, memory_gib: 1.25, disk_gib: 2}
tables:
  - {name: shop.documents, range: [1, 2001], count: 4}
writes:
  - {id: spread, range: [1, 2001], changes_per_s: 1000, zipf_s: 0.5, delete_share: 0.03, txn_ms: 20}
  - {id: hot, range: [501, 503], changes_per_s: 13000, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: lake, by_name: true, range: [0, 2001], parts: 4}
timeline:
  - {at_s: 3, do: kill_puller, pullers: [0]}
  - {at_s: 7, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, window_s: [37, 45], stat: max, under_s: 5, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
