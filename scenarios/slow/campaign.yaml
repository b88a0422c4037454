# For `fairfeed-lab campaign`: the built-in campaign's store, with machines that turn slow among its other faults.
name: campaign
duration_s: 32
drain_s: 120 # one node may be left with 80 s of pages; fresh_after_faults sets each deadline
wall_limit_s: 240
store:
  nodes: 4
  shards: 1200
  data:
    - {range: [0, 1190], rows_per_shard: 20, value_bytes: [[40, 0.9], [600, 0.1]]}
    - {range: [1190, 1200], rows_per_shard: 1500, value_bytes: [[40, 0.9], [600, 0.1]]}
  scan_slots_per_node: 3
  initial_setup_ms: 100
  history_retention_s: 10
  failover_s: 2
  catchup_waits_for_backlog: true
  scan_mib_s_per_node: 42
  stream_timeout_s: 3
pullers: {count: 3, cores: 2}
writes:
  - {id: shop, range: [0, 1200], changes_per_s: 1500, zipf_s: 0.9, delete_share: 0.1, txn_rows: 4, txn_ms: 20, rollback_share: 0.05}
  - {id: till, range: [100, 1100], clients: 2, changes_per_s: 60, zipf_s: 0.9, delete_share: 0.1, txn_rows: 3, rollback_share: 0.05}
subscriptions:
  - {id: search, range: [0, 1200]}
  - {id: cache, range: [0, 1200], pieces: 20, cover: 0.305, parts: 2}
  - {id: billing, range: [100.5, 900.5], via: gateway}
timeline:
  - {at_s: 1, do: random_faults, until_s: 30, mean_gap_s: 1, faults: [outages, slow]}
  - {at_s: 2, do: create_subscription, id: analyst, range: [50, 1200], start: snapshot}
  - {at_s: 14, do: create_subscription, id: auditor, range: [600, 1195.5], start: snapshot, via: gateway}
  - {at_s: 7, do: create_subscription, id: mirror, range: [900, 1200], start: rolling}
  - {at_s: 20, do: create_subscription, id: index, range: [0, 300.5], start: rolling, parts: 2, via: gateway}
  - {at_s: 1.5, do: create_subscription, id: lake, range: [150.5, 1100], start: rolling, parts: 3}
  - {at_s: 9, do: create_subscription, id: risk, range: [850, 1200], pieces: 7, cover: 0.8, start: rolling}
  - {at_s: 5, do: transaction, range: [300, 700], rows: 200, open_s: 3, outcome: commit, delete_share: 0.3, every_s: 9, times: 3}
  - {at_s: 10, do: transaction, range: [800, 850], rows: 20, open_s: 2, outcome: abandon}
  - {at_s: 20, do: transaction, range: [0, 200], rows: 50, open_s: 2, outcome: rollback}
  - {at_s: 7, do: repeat_commit, range: [0, 1200], shards: 5, every_s: 10, times: 2}
  - {at_s: 12, do: invert_commits, range: [0, 1200], shards: 5, every_s: 10, times: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: all, within_s: 30, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [analyst, auditor, mirror, index, lake, risk], within_s: 10, basis: derived}
