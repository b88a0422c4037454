# Two dozen exact snapshots of half the store are created at once, right after a cold start. The slots alone need 590 s
# for them all. That leaves no slack, so the last few must be announced as paced.
name: two-dozen-snapshots
seed: 5313
duration_s: 32
drain_s: 5
store:
  nodes: 4
  shards: 14600
  data: [{range: [0, 14600], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}]
  scan_slots_per_node: 6
  initial_setup_ms: 80
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 14600], changes_per_s: 500, zipf_s: 0.9}
subscriptions:
  - {id: billing, range: [0, 14600]}
timeline:
  - {at_s: 0, do: create_subscription, id: team, count: 24, range: [0, 7300], stride: 300, start: snapshot}
  - {at_s: 31, do: delete_subscription, subs: [team]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: admission, subs: [team], window_s: [0, 30], within_s: 5, min_accepted: 24, basis: promise}
  - {check: no_silent_stall, subs: [team], within_s: 10, basis: derived}
  - {check: puller_limits, basis: derived}
