# Each of four pullers gets SIGTERM and comes back, and a fifth joins, during a scan and leader changes.
# Lag shows no spike, and the cap holds throughout although there are more pullers than slots.
name: rolling-restart
seed: 23
duration_s: 45
store:
  nodes: 4
  shards: 4000
  data: [{range: [0, 4000], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 2
pullers: {count: 4}
writes:
  - {id: shop, range: [0, 4000], changes_per_s: 4000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, range: [0, 4000], parts: 2}
  - {id: cache, range: [0, 4000], pieces: 50, cover: 0.3}
  - {id: billing, range: [500, 3500], via: gateway}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 4000], start: snapshot}
  - {at_s: 2, do: change_leaders, range: [0, 4000], shards: 400, over_s: 40}
  - {at_s: 3, do: stop_puller, pullers: [0], for_s: 5}
  - {at_s: 11, do: stop_puller, pullers: [1], for_s: 5}
  - {at_s: 19, do: stop_puller, pullers: [2], for_s: 5}
  - {at_s: 27, do: stop_puller, pullers: [3], for_s: 5}
  - {at_s: 35, do: add_puller, pullers: [4]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [analyst], by_s: 45, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, stat: max, under_s: 1.5, basis: goal}
  - {check: rescan_share, subs: [analyst], max_share: 0.05, basis: goal}
  - {check: duplicates, subs: [search, cache], max_share: 0, max_rewinds: 0, basis: goal}
