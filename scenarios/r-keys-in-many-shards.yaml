# Two thousand shards of keys that begin with r are polled, beside a scan and while shards and nodes come and go.
# The subscription to other keys must not notice the polls.
name: r-keys-in-many-shards
seed: 65
duration_s: 30
store:
  nodes: 4
  shards: 3000
  data: [{range: [0, 3000], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  r_keys: [500.5, 2500.5]
  initial_setup_ms: 20
pullers: {count: 2}
writes:
  - {id: shop, range: [0, 3000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: refunds, range: [400, 2600]}
  - {id: elsewhere, range: [0, 400]}
timeline:
  - {at_s: 3, do: create_subscription, id: analyst, range: [0, 1500], start: snapshot}
  - {at_s: 5, do: split, range: [400, 2600], shards: 100, over_s: 2}
  - {at_s: 8, do: merge, range: [400, 2600], shards: 100, over_s: 2}
  - {at_s: 11, do: transaction, range: [900, 950], rows: 100, open_s: 1, outcome: abandon}
  - {at_s: 20, do: pause_node, nodes: [1, 2], for_s: 6}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, window_s: [0, 11], stat: p99, under_s: 5, basis: promise}
  - {check: recovered, subs: standing, by_s: 26, basis: derived}
  - {check: live, subs: [analyst], by_s: 20, basis: derived}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: [elsewhere], window_s: [0, 20], stat: p99, under_s: 1, basis: goal}
