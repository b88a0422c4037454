# Registrations go quiet before their catch-ups end: as a subscription starts, and as the puller restarts.
# The node's other catch-ups take a third of a second, so these are dead, not slow. One puller, so no standby can hide them.
name: silence-in-catch-up
seed: 70
duration_s: 44
store:
  nodes: 2
  shards: 120
  data: [{range: [0, 120], rows_per_shard: 20, value_bytes: [[100, 1]]}]
  catchup_setup_ms: 300
writes:
  - {id: shop, range: [0, 120], changes_per_s: 500, zipf_s: 0, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 40]}
timeline:
  - {at_s: 1, do: create_subscription, id: billing, range: [40, 120], start: past, ago_s: 0.1}
  - {at_s: 1.8, do: silence_shards, range: [40, 120], shards: 80}
  - {at_s: 16, do: kill_puller, pullers: [0]}
  - {at_s: 17, do: restart_puller, pullers: [0], disk: empty}
  - {at_s: 19, do: silence_shards, range: [0, 120], shards: 60}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [billing], by_s: 15, basis: derived}
  - {check: recovered, subs: all, by_s: 35, basis: derived}
  - {check: drained, subs: all, basis: derived}
