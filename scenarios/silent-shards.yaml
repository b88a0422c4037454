# Registrations go quiet on open connections, with no error: one shard, then hundreds, then all of one
# node's. Only registering again cures them. One puller, so no standby can hide the silence.
name: silent-shards
seed: 14
duration_s: 24
store:
  nodes: 3
  shards: 3000
  placement:
    - {range: [0, 2000], nodes: [0, 2]}
    - {range: [2000, 3000], nodes: [2, 3]}
  data: [{range: [0, 3000], rows_per_shard: 20, value_bytes: [[100, 1]]}]
writes:
  - {id: shop, range: [0, 3000], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 1000]}
  - {id: bystander, range: [1000, 2000]}
  - {id: billing, range: [2000, 3000], via: gateway}
timeline:
  - {at_s: 2, do: silence_shards, range: [0, 1000], shards: 1}
  - {at_s: 8, do: silence_shards, range: [0, 1000], shards: 300}
  - {at_s: 14, do: silence_shards, range: [2000, 3000], shards: 1000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: all, stat: max, under_s: 5, basis: derived}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: lag, subs: [bystander], stat: max, under_s: 1, basis: goal}
  - {check: duplicates, subs: all, max_share: 0, max_rewinds: 0, basis: goal}
