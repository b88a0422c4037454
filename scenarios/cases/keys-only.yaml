# Subscriptions with and without values read the same keys at once: from the log, from history, and in both kinds of snapshot.
name: keys-only
seed: 131
duration_s: 20
store:
  nodes: 3
  shards: 300
  data: [{range: [0, 300], rows_per_shard: 200, value_bytes: [[0, 0.1], [100, 0.6], [1000, 0.3]]}]
  initial_setup_ms: 80
pullers: {count: 2, cores: 1}
writes:
  - {id: shop, range: [0, 300], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.1}
subscriptions:
  - {id: whole, range: [0, 300]}
  - {id: cache, range: [0, 300], keys_only: true}
  - {id: plain-cache, range: [0, 300], parts: 2, via: gateway, keys_only: true}
timeline:
  - {at_s: 1, do: create_subscription, id: rolling-keys, range: [0, 300], start: rolling, keys_only: true}
  - {at_s: 1, do: create_subscription, id: exact-keys, range: [0, 300], pieces: 400, cover: 0.5, start: snapshot, keys_only: true}
  - {at_s: 1.3, do: create_subscription, id: rolling-rows, range: [0, 300], start: rolling}
  - {at_s: 1.6, do: create_subscription, id: later-keys, range: [0, 300], start: rolling, keys_only: true}
  - {at_s: 2, do: transaction, range: [0, 300], rows: 500, open_s: 1}
  - {at_s: 6, do: kill_consumer, subs: [cache], for_s: 7}
  - {at_s: 11, do: restart_puller, pullers: [0, 1], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: all, basis: derived}
