# The consumer dies a third of the way through a 15 s scan, and later the only puller does, losing its disk.
# Each time the scan goes on from the saved position.
name: crash-in-scan
seed: 20
duration_s: 28
store:
  nodes: 3
  shards: 3600
  data: [{range: [0, 3600], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 4
  history_retention_s: 5
writes:
  - {id: shop, range: [0, 3600], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 1000]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 3600], start: snapshot}
  - {at_s: 6, do: kill_consumer, subs: [analyst], for_s: 1}
  - {at_s: 12, do: kill_puller, pullers: [0]}
  - {at_s: 13, do: restart_puller, pullers: [0], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: rescan_share, subs: [analyst], max_share: 0.05, basis: derived}
  - {check: live, subs: [analyst], by_s: 28, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
