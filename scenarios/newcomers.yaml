# `huge` would fill every slot for 170 s. A ten-shard subscription passes it within 2 s. Three large ones,
# each 2.5 s of the store's time, share the slots with it. Deleting it frees them all at once.
name: newcomers
seed: 17
duration_s: 26
store:
  nodes: 3
  shards: 20000
  data: [{range: [0, 20000], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 100
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 20000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 20000]}
timeline:
  - {at_s: 1, do: create_subscription, id: huge, range: [0, 20000], start: snapshot}
  - {at_s: 4, do: create_subscription, id: small, range: [15000, 15010], start: snapshot}
  - {at_s: 7, do: create_subscription, id: large, count: 3, range: [1000, 1300], stride: 6000, start: snapshot}
  - {at_s: 23, do: delete_subscription, subs: [huge]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [small], by_s: 6, basis: derived}
  # A quarter of the slots each takes 10 s.
  - {check: live, subs: [large], by_s: 21, basis: derived}
  - {check: no_silent_stall, subs: [huge, large], within_s: 3, basis: derived}
  - {check: released, window_s: [23, 24], basis: derived}
  - {check: drained, subs: all, basis: derived}
