# Every puller loses placement, and etcd with it, for longer than its lease. The storage nodes still reach
# placement, so the store goes on. Streams keep flowing, even when a puller dies in the meantime.
name: metadata-outage
seed: 24
duration_s: 30
store:
  nodes: 3
  shards: 3000
  data: [{range: [0, 3000], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}]
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 3000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 3000]}
  - {id: cache, range: [0, 3000], pieces: 50, cover: 0.3}
  - {id: billing, range: [500, 2500], via: gateway}
timeline:
  - {at_s: 4, do: isolate_puller, pullers: [0, 1, 2], from: [placement], for_s: 18}
  - {at_s: 8, do: create_subscription, id: analyst, range: [0, 300], start: snapshot}
  - {at_s: 14, do: kill_puller, pullers: [1]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: max, under_s: 5, basis: derived}
  - {check: live, subs: [analyst], by_s: 30, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: standing, stat: max, under_s: 2, basis: goal}
  - {check: duplicates, subs: [search, cache], max_share: 0, max_rewinds: 0, basis: goal}
