# Rows of 8 MiB, twice gRPC's default message limit, among small ones: in snapshots, live, in a
# transaction and in catch-ups, to the Go client and through a gateway.
name: large-rows
seed: 19
duration_s: 25
store:
  nodes: 3
  shards: 500
  data:
    - {range: [0, 6], rows_per_shard: 12, value_bytes: [[8388608, 0.5], [100, 0.5]]}
    - {range: [6, 500], rows_per_shard: 20, value_bytes: [[100, 1]]}
  initial_setup_ms: 10
  scan_mib_s_per_slot: 100
pullers: {count: 2, memory_gib: 1, disk_gib: 1}
writes:
  - {id: shop, range: [6, 500], changes_per_s: 1000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
  - {id: documents, range: [0, 6], changes_per_s: 2, delete_share: 0.1, txn_rows: 1, txn_ms: 20}
subscriptions:
  - {id: archive, range: [0, 6]}
  - {id: bystander, range: [6, 500]}
timeline:
  - {at_s: 1, do: create_subscription, id: direct, range: [0, 100], start: snapshot}
  - {at_s: 8, do: create_subscription, id: relayed, range: [0, 100], start: snapshot, via: gateway}
  - {at_s: 15, do: transaction, range: [0, 6], rows: 8, open_s: 2, outcome: commit}
  - {at_s: 16, do: change_leaders, range: [0, 6], shards: 6}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [bystander], stat: p99, under_s: 5, basis: promise}
  - {check: live, subs: [direct, relayed], by_s: 22, basis: derived}
  - {check: recovered, subs: all, by_s: 22, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
