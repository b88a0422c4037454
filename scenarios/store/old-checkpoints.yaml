# A catch-up from a checkpoint that is over 10 s old walks its whole shard, as TiKV's does after hours. Leader changes
# must stay cheap. The exact snapshot's replay does not: catchup_walked_bytes is about twice what the snapshot itself read.
name: old-checkpoints
seed: 72
duration_s: 90
drain_s: 30
store:
  nodes: 3
  shards: 300
  data: [{range: [0, 300], rows_per_shard: 4000, value_bytes: [[1000, 1]]}]
  scan_mib_s_per_node: 16
  full_catchup_after_s: 10
pullers: {count: 2, disk_gib: 0.016, memory_gib: 0.5}
writes:
  - {id: shop, range: [0, 300], changes_per_s: 5000}
subscriptions:
  - {id: search, range: [0, 300]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, range: [0, 300], start: snapshot}
  - {at_s: 10, do: change_leaders, range: [0, 300], shards: 60, over_s: 1}
  - {at_s: 40, do: change_leaders, range: [0, 300], shards: 60, over_s: 1}
pass:
  - {check: safety, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [analyst], by_s: 90, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: drained, basis: derived}
