# The two ways in which TiKV's live feed breaks a key's order. A repeated commit is dropped, so `repeated`
# sees nothing of it. A commit that comes after its successor makes the stream rewind and replay in order,
# from the store's history, although a scan fills every slot all the while.
name: out-of-order
seed: 25
duration_s: 18
store:
  nodes: 3
  shards: 3000
  data: [{range: [0, 3000], rows_per_shard: 5, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 100
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 300], changes_per_s: 4000, zipf_s: 0, delete_share: 0.1, txn_rows: 2, txn_ms: 20}
subscriptions:
  - {id: repeated, range: [0, 100]}
  - {id: inverted, range: [100, 300], parts: 2}
  - {id: relayed, range: [0, 300], via: gateway}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [900, 3000], start: snapshot}
  - {at_s: 2, do: repeat_commit, range: [0, 100], shards: 50, every_s: 1, times: 12}
  - {at_s: 3, do: invert_commits, range: [100, 300], shards: 1}
  - {at_s: 6, do: invert_commits, range: [100, 300], shards: 20, every_s: 2, times: 4}
  - {at_s: 9, do: change_leaders, range: [0, 300], shards: 100, over_s: 4}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: duplicates, subs: [repeated], max_share: 0, max_rewinds: 0, basis: derived}
  - {check: drained, subs: all, basis: derived}
