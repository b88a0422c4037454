# One shard's keys that begin with r are written so often that no catch-up can even start between two writes,
# and one of them is hot. Each write ends every registration of the shard, history reads too.
name: r-keys-without-pause
seed: 69
duration_s: 16
store:
  nodes: 1
  shards: 1
  data: [{range: [0, 1], rows_per_shard: 4000, value_bytes: [[100, 0.9], [600, 0.1]]}]
  r_keys: [0.4, 0.8]
  r_key_writes: fatal
  catchup_setup_ms: 200
pullers: {count: 1}
writes:
  - {id: orders, range: [0, 0.4], changes_per_s: 100, zipf_s: 0, delete_share: 0.05, txn_ms: 20}
  - {id: receipts, range: [0.4, 0.8], changes_per_s: 1000, zipf_s: 0, hot_keys: 1, hot_share: 0.6, delete_share: 0.05, txn_ms: 20, rollback_share: 0.05}
  - {id: stock, range: [0.8, 1], changes_per_s: 50, zipf_s: 0}
subscriptions:
  - {id: orders, range: [0, 0.4]}
  - {id: everything, range: [0, 1]}
timeline:
  - {at_s: 4, do: pause_puller, pullers: [0], for_s: 3}
  - {at_s: 10, do: create_subscription, id: audit, range: [0, 1], start: past, ago_s: 8}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, stat: max, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: standing, window_s: [10, 16], stat: p99, under_s: 1.5, basis: goal}
