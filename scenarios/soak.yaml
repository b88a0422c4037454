# Half an hour of the same churn, to show leaks: memory and goroutines must be as flat in the last ten minutes as in the first.
# No puller is restarted, since that would hide one.
name: soak
seed: 21
duration_s: 1800
drain_s: 30
wall_limit_s: 1920
store:
  nodes: 6
  shards: 12000
  data: [{range: [0, 12000], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 20
  history_retention_s: 30
  failover_s: 2
pullers: {count: 3, cores: 2, memory_gib: 1, disk_gib: 1}
writes:
  - {id: shop, range: [0, 12000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 9000]}
  - {id: cache, range: [0, 9000], pieces: 50, cover: 0.305, parts: 2}
  - {id: billing, range: [100.5, 3000.5], via: gateway}
timeline:
  # Every minute, these come and go. Some are alone on their keys, and one is deleted while it scans.
  - {at_s: 2, do: create_subscription, id: analyst, range: [7000, 12000], start: snapshot, every_s: 60, times: 29}
  - {at_s: 42, do: delete_subscription, subs: [analyst], every_s: 60, times: 29}
  - {at_s: 15, do: create_subscription, id: probe, count: 20, range: [0, 20], stride: 600, start: past, ago_s: 10, via: gateway, every_s: 60, times: 29}
  - {at_s: 35, do: delete_subscription, subs: [probe], every_s: 60, times: 29}
  - {at_s: 50, do: create_subscription, id: regret, range: [0, 12000], start: snapshot, every_s: 60, times: 29}
  - {at_s: 53, do: delete_subscription, subs: [regret], every_s: 60, times: 29}
  - {at_s: 1, do: change_leaders, range: [0, 12000], shards: 100, every_s: 2, times: 880}
  - {at_s: 2, do: move, range: [0, 12000], shards: 50, every_s: 5, times: 350}
  - {at_s: 3, do: split, range: [0, 12000], shards: 50, parts: 2, every_s: 5, times: 350}
  - {at_s: 5, do: merge, range: [0, 12000], shards: 100, parts: 2, every_s: 5, times: 350}
  - {at_s: 8, do: transaction, range: [2000, 8000], rows: 2000, open_s: 4, outcome: commit, delete_share: 0.3, every_s: 60, times: 29}
  - {at_s: 25, do: transaction, range: [500, 600], rows: 50, open_s: 2, outcome: abandon, every_s: 120, times: 15}
  - {at_s: 20, do: silence_shards, range: [0, 12000], shards: 30, every_s: 60, times: 29}
  - {at_s: 28, do: invert_commits, range: [0, 9000], shards: 3, every_s: 60, times: 29}
  - {at_s: 30, do: kill_node, nodes: [1, 2], for_s: 5, every_s: 120, times: 15}
  - {at_s: 45, do: partition, pullers: [0], nodes: [2, 5], direction: node_to_puller, for_s: 6, every_s: 120, times: 15}
  - {at_s: 70, do: pause_puller, pullers: [1], for_s: 6, every_s: 120, times: 14}
  - {at_s: 85, do: pause_consumer, subs: [billing], for_s: 15, every_s: 120, times: 14}
  - {at_s: 92, do: kill_consumer, subs: [cache], for_s: 8, every_s: 120, times: 14}
  - {at_s: 116, do: kill_placement, for_s: 3, every_s: 120, times: 14}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: standing, within_s: 30, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: flat, under: 1.2, basis: derived}
  - {check: lag, subs: [search], stat: p99, under_s: 5, basis: report}
