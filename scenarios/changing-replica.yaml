# Replicas stay exact while their ranges and parts change under writes and faults of every kind.
# Some changes come while a consumer is away, or in the middle of a scan.
name: changing-replica
seed: 43
duration_s: 45
drain_s: 40
store:
  nodes: 4
  shards: 400
  data:
    - {range: [0, 400], rows_per_shard: 50, value_bytes: [[40, 0.9], [600, 0.1]]}
  scan_slots_per_node: 3
  initial_setup_ms: 100
  history_retention_s: 10
  failover_s: 2
pullers: {count: 3, cores: 2}
writes:
  - {id: shop, range: [0, 400], changes_per_s: 1500, zipf_s: 0.7, delete_share: 0.2, txn_rows: 4, txn_ms: 20, rollback_share: 0.05}
  - {id: till, range: [0, 400], clients: 2, changes_per_s: 60, zipf_s: 0.9, delete_share: 0.2, txn_rows: 3}
subscriptions:
  - {id: cache, range: [0, 200]}
  - {id: narrow, range: [100, 104], parts: 3, via: gateway}
timeline:
  - {at_s: 1, do: random_faults, until_s: 42, mean_gap_s: 2.5}
  - {at_s: 1, do: create_subscription, id: exact, range: [0, 300], start: snapshot}
  - {at_s: 1, do: create_subscription, id: mirror, range: [50, 350], start: rolling, parts: 2}
  - {at_s: 2, do: change_subscription, subs: [exact, mirror], add: [[350, 400]]}
  - {at_s: 4, do: change_subscription, subs: [cache, narrow], add: [[250.5, 254]]}
  - {at_s: 8, do: change_subscription, subs: all, remove: [[100.5, 102]], rescan: [[103, 104]]}
  - {at_s: 12, do: change_subscription, subs: all, parts: 4}
  - {at_s: 17, do: kill_consumer, subs: [cache, narrow], for_s: 6}
  - {at_s: 18, do: change_subscription, subs: all, remove: [[250.5, 252]]}
  - {at_s: 20, do: change_subscription, subs: all, add: [[100.5, 102], [251, 251.5]]}
  - {at_s: 21, do: change_subscription, subs: [cache], parts: 2}
  - {at_s: 26, do: change_subscription, subs: [cache, exact, mirror], rescan: [[110, 200]]}
  - {at_s: 26.5, do: change_subscription, subs: all, parts: 3}
  - {at_s: 33, do: change_subscription, subs: [exact, narrow], parts: 1, remove: [[102, 103]]}
  - {at_s: 38, do: change_subscription, subs: [mirror], parts: 5, add: [[0, 50]]}
  - {at_s: 6, do: transaction, range: [90, 260], rows: 200, open_s: 2, delete_share: 0.3, every_s: 9, times: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: fresh_after_faults, subs: all, within_s: 30, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
