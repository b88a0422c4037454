# About 256 MiB of keys that begin with r are in one shard, and are written so often that no catch-up can finish.
# So each poll reads every stored version.
name: busy-r-keys-in-a-full-shard
seed: 70
duration_s: 60
drain_s: 40
store:
  nodes: 1
  shards: 1
  data: [{range: [0, 1], rows_per_shard: 1400000, value_bytes: [[200, 1]]}]
  r_keys: [0.1, 0.9]
  r_key_writes: fatal
  catchup_setup_ms: 20
pullers: {count: 1}
writes:
  - {id: receipts, range: [0.1, 0.9], changes_per_s: 1000, zipf_s: 0, delete_share: 0.05, txn_ms: 20}
subscriptions:
  - {id: receipts, range: [0.1, 0.9]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: lag, subs: standing, window_s: [30, 60], stat: p99, under_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
