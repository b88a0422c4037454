# Two of three nodes are lost, so one with two scan slots leads every shard. A page takes 21 ms, so it gives at most 95 a second.
# Twenty-four snapshots of 480 shards then need two minutes of both slots, and polls of the keys that begin with r go first.
# Control: it passes with --set store.scan_slots_per_node=12.
name: small-pullers-slow-snapshots
seed: 70024
duration_s: 90
drain_s: 400
wall_limit_s: 560
store:
  nodes: 3
  shards: 480
  data: [{range: [0, 480], rows_per_shard: 5, value_bytes: [[40, 1]]}]
  r_keys: [100, 110]
  resolved_interval_ms: 100
  scan_slots_per_node: 2
  initial_setup_ms: 21
  failover_s: 2
  history_retention_s: 12
  history_hold_s: 600
pullers: {count: 3, cores: 1, memory_gib: 0.25}
writes:
  - {id: shop, range: [0, 480], changes_per_s: 300, zipf_s: 0.9, delete_share: 0.1}
subscriptions:
  - {id: search, range: [0, 480]}
timeline:
  - {at_s: 1, do: kill_node, nodes: [1, 3]}
  - {at_s: 10, do: create_subscription, id: analyst, count: 24, range: [0, 480], stride: 0, start: snapshot, over_s: 12}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [10, 90], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: live, subs: [analyst], by_s: 70, basis: derived}
  - {check: drained, subs: all, basis: derived}
