# cases/flapping-consumer.yaml with a disk that holds a sixth of the 2.2 MB that the consumer owes.
name: flapping-small-disk
seed: 102
duration_s: 40
store:
  nodes: 1
  shards: 10
  data: [{range: [0, 10], rows_per_shard: 100, value_bytes: [[100, 1]]}]
pullers: {count: 1, cores: 1, disk_gib: 0.00034}
writes:
  - {id: shop, range: [0, 10], changes_per_s: 1000, zipf_s: 0}
subscriptions:
  - {id: prompt, count: 4, range: [0, 10]}
  - {id: flapping, range: [0, 10], max_rows_per_s: 4000}
timeline:
  - {at_s: 1, do: kill_consumer, subs: [flapping], for_s: 16}
  - {at_s: 15, do: restart_puller, pullers: [0], disk: empty}
  - {at_s: 19.8, do: kill_consumer, subs: [flapping], for_s: 0.2, every_s: 3, times: 7}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: recovered, subs: [flapping], by_s: 35, basis: derived}
  - {check: puller_limits, basis: derived}
