# More is asked for than the store can scan in ten minutes. A shard takes a slot 2 s, so the store reads two a second.
# `large` needs 1,000 s: it is paced, and its status names the shards held back.
# `vast` needs 5,000 s, longer than a GC hold lasts here: it is refused with RESOURCE_EXHAUSTED.
name: over-capacity
seed: 13
duration_s: 35
store:
  nodes: 2
  shards: 10000
  data: [{range: [0, 10000], rows_per_shard: 256, value_bytes: [[16384, 1]]}]
  scan_slots_per_node: 2
  scan_mib_s_per_slot: 2
pullers: {count: 2, flags: [--hold-ttl=30m]}
writes:
  - {id: shop, range: [0, 10000], changes_per_s: 100, zipf_s: 0.9, delete_share: 0.03, txn_rows: 2, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 500]}
timeline:
  - {at_s: 1, do: create_subscription, id: large, range: [0, 2000], start: snapshot}
  - {at_s: 15, do: create_subscription, id: vast, range: [0, 10000], start: snapshot}
  - {at_s: 18, do: create_subscription, id: small, range: [5000, 5002], start: snapshot}
  - {at_s: 20, do: change_leaders, range: [0, 500], shards: 20}
  - {at_s: 34, do: delete_subscription, subs: [large]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: admission, subs: [large, vast, small], window_s: [0, 33], within_s: 3, min_accepted: 2, basis: promise}
  - {check: no_silent_stall, subs: [large, small], within_s: 10, basis: derived}
  - {check: served_or_error, subs: [vast], by_s: 18, basis: derived}
  - {check: live, subs: [small], by_s: 30, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
