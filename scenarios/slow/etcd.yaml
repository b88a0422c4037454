# Each fsync of PD's etcd takes 500 ms for 160 s. Streams need no etcd, so they must stay fresh.
#
# etcd then commits two batches a second. Three pullers' leases and three consumers' acknowledgements fit in that.
# The fault outlasts two leases of a minute, so that any which pile up also expire in it.
name: etcd
seed: 1
duration_s: 180
drain_s: 60
store:
  nodes: 4
  shards: 4000
  data:
    - {range: [0, 4000], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
pullers: {count: 3, cores: 2}
writes:
  - {id: shop, range: [0, 4000], changes_per_s: 3000, zipf_s: 0.9, delete_share: 0.03, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 4000]}
  - {id: billing, range: [500, 2500], via: gateway}
  - {id: cache, range: [2000, 3000]}
timeline:
  - {at_s: 10, do: slow_placement, fsync_ms: 500, for_s: 160}
  - {at_s: 100, do: kill_consumer, subs: [cache], for_s: 1}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [search, billing], stat: max, under_s: 5, basis: promise}
  - {check: recovered, subs: [cache], by_s: 115, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
