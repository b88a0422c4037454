# Most events and checks, once each on a tiny store. Those of links, slow machines and zones have tests of their own.
name: every-event
seed: 1
duration_s: 20
drain_s: 90
store:
  nodes: 4
  shards: 120
  placement:
    - {range: [0, 20], nodes: [0, 2]}
  data:
    - {range: [0, 120], rows_per_shard: 20, value_bytes: [[50, 1]]}
  scan_slots_per_node: 2
  failover_s: 1
pullers: {count: 2, cores: 2}
writes:
  - {id: shop, range: [0, 120], changes_per_s: 300, zipf_s: 0.9, hot_keys: 2, hot_share: 0.1, delete_share: 0.1, txn_ms: 10}
  - {id: till, range: [0, 120], clients: 1, changes_per_s: 20, txn_rows: 2, delete_share: 0.1}
subscriptions:
  - {id: cache, count: 2, range: [0, 60], stride: 60, pieces: 4, cover: 0.5}
  - {id: billing, range: [10.5, 90.5], via: gateway}
  - {id: ledger, range: [30, 70], via: sidecar}
timeline:
  - {at_s: 0.5, do: create_subscription, id: analyst, range: [5, 120], parts: 2, max_rows_per_s: 500}
  - {at_s: 0.5, do: create_subscription, id: brief, range: [0, 120]}
  - {at_s: 1, do: delete_subscription, subs: [brief]}
  - {at_s: 1, do: create_subscription, id: brief, range: [0, 50], start: past, ago_s: 1}
  - {at_s: 1, do: set_write_rate, stream: shop, changes_per_s: 600, for_s: 2}
  - {at_s: 1, do: set_write_rate, stream: till, changes_per_s: 40, for_s: 2}
  - {at_s: 1, do: transaction, range: [0, 120], rows: 50, open_s: 0.5, delete_share: 0.4, every_s: 2, times: 2}
  - {at_s: 1.5, do: kill_consumer, subs: [analyst]}
  - {at_s: 2, do: restart_consumer, subs: [analyst]}
  - {at_s: 2, do: change_leaders, range: [0, 120], shards: 10}
  - {at_s: 2, do: split, range: [0, 120], shards: 10, parts: 3, over_s: 1}
  - {at_s: 3, do: set_consumer_rate, subs: [analyst], max_rows_per_s: 0}
  - {at_s: 3, do: merge, range: [0, 120], shards: 10, parts: 2}
  - {at_s: 3, do: move, range: [0, 120], shards: 10}
  - {at_s: 3, do: save_puller_disk, pullers: [0]}
  - {at_s: 4, do: silence_shards, range: [0, 120], shards: 5}
  - {at_s: 4, do: repeat_commit, range: [0, 120], shards: 20}
  - {at_s: 5, do: invert_commits, range: [0, 120], shards: 20}
  - {at_s: 5, do: pause_consumer, subs: [billing], for_s: 2}
  - {at_s: 5, do: add_puller, pullers: [2]}
  - {at_s: 6, do: rolling_restart, nodes: [0, 2], step_s: 2.5, down_s: 0.3}
  - {at_s: 7, do: kill_puller, pullers: [0]}
  - {at_s: 8, do: restart_puller, pullers: [0], disk: saved}
  - {at_s: 9, do: partition, pullers: [1], nodes: [2, 4], direction: node_to_puller, for_s: 2}
  - {at_s: 10, do: isolate_puller, pullers: [2], from: [pullers, placement, store, consumers], for_s: 2}
  - {at_s: 12, do: kill_node, nodes: [3, 4]}
  - {at_s: 13, do: pause_puller, pullers: [1], for_s: 1}
  - {at_s: 14, do: restart_node, nodes: [3, 4]}
  - {at_s: 14, do: pause_node, nodes: [2, 3], for_s: 1.5}
  - {at_s: 15, do: isolate_node, nodes: [0, 1], for_s: 1.5}
  - {at_s: 15, do: restart_puller, pullers: [1], disk: empty}
  - {at_s: 17, do: kill_placement, for_s: 0.5}
  - {at_s: 18, do: stop_puller, pullers: [2]}
  - {at_s: 19, do: pause_placement, for_s: 0.5}
  - {at_s: 1, do: create_subscription, id: mirror, range: [0, 60], start: rolling}
  - {at_s: 2, do: change_subscription, subs: [mirror], add: [[80, 90]], remove: [[10, 20.5]], rescan: [[30, 40]]}
  - {at_s: 4, do: change_subscription, subs: [mirror], parts: 3}
pass:
  - {check: safety, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: fresh_after_faults, within_s: 30, basis: promise}
  - {check: lag, subs: standing, window_s: [0, 4], under_s: 5, basis: report}
  - {check: excess_lag, subs: standing, window_s: [0, 4], under_s: 1, basis: report}
  - {check: row_latency, subs: standing, window_s: [0, 4], stat: max, under_s: 1, basis: report}
  - {check: recovered, subs: standing, by_s: 17, basis: report}
  - {check: live, subs: [analyst], by_s: 20, basis: report}
  - {check: go_live_ratio, subs: [analyst], under: 20, basis: report}
  - {check: duplicates, max_share: 0.5, basis: report}
  - {check: no_silent_stall, subs: [analyst], within_s: 5, basis: report}
  - {check: served_or_error, by_s: 20, basis: report}
  - {check: admission, within_s: 1, min_accepted: 3, basis: report}
  - {check: retry_rate, per_shard_per_s: 5, basis: report}
  - {check: rescan_share, subs: [analyst], max_share: 0.5, basis: report}
  - {check: gc_hold, under_s: 60, basis: report}
  - {check: over_capacity, basis: report}
  - {check: spare_ratio, subs: [analyst], under: 20, basis: report}
  - {check: spread, subs: [analyst], max_share: 0.5, basis: report}
  - {check: flat, under: 10, basis: report}
  - {check: released, window_s: [5, 20], basis: report}
