# What a status says of a scan is true: when it will end, and how long it has waited for its consumer.
# The rows are large, so that the buffers between a puller and a paused consumer fill at once.
name: scan-status
seed: 32
duration_s: 55
store:
  nodes: 3
  shards: 2400
  data: [{range: [0, 2400], rows_per_shard: 40, value_bytes: [[8000, 1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 80
pullers: {count: 3}
writes:
  - {id: shop, range: [0, 2400], changes_per_s: 50, zipf_s: 0}
subscriptions:
  - {id: billing, range: [0, 1000]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 2400], start: snapshot}
  - {at_s: 8, do: pause_consumer, subs: [analyst], for_s: 10}
  - {at_s: 36, do: create_subscription, id: auditor, range: [0, 1200], start: snapshot}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: consumer_wait, subs: [analyst], under_s: 3, basis: derived}
  - {check: scan_estimate, subs: [auditor], under_s: 3, basis: derived}
  - {check: scan_estimate, subs: [analyst], window_s: [20, 40], under_s: 3, basis: derived}
  - {check: drained, subs: all, basis: derived}
