# Testing against Apache's broker

The Kafka sink had met only kfake, which neither compacts, throttles, checks rights nor replicates. A reading of Kafka's source had listed nine places where a real broker might differ.

## What was chosen

`test/kafkaserver` starts Kafka 4.4 in KRaft mode on loopback, with `kafka-run-class.sh` from PATH. So Apache's own archive serves as well as the jars that `.ci/run` installs.

| Option | Why not |
|---|---|
| One broker for a whole package of `test/` | Tests name their topics after their subscriptions, and several change the broker's settings or freeze it. A broker for each test costs about 6 s at the start, beside other tests |
| The harness in `lab/` | The sink's own tests may not import the lab |
| No kfake at all | A real broker cannot be made to fail the second `EndTxn`, to report a good append as failed, or to be release 2.7. Those tests keep kfake, and so does the history check |

The JVM runs without its optimizing compiler, so these brokers are not the ones to time a sink against.

## What the real broker showed

No copy was wrong. All of these ran at a load of 60 to 160 on 32 cores.

| Test | Result |
|---|---|
| Three brokers, each killed in turn, and the sinks' process twice | The copy equalled the source at each of 56 watermarks in canal-json and 47 in Debezium, over 5,901 changes |
| The conformance test, with one of three brokers killed and two frozen | Passed for raw keys and Debezium |
| Compaction every 100 ms, through truncations, renames and restarts | Right, and the register survived |
| ACLs by prefix with only the manual's rights, and a right taken away | The status names the right, and the sink goes on when it returns |
| Quotas of 150 KB/s each way, with `write-timeout=3s` | The snapshot and a truncation's read-back finish |
| Flink 2.1 through its Kafka connector, four encodings | Right. It had read only files before |

The sink's own tests share one broker, each under a `name-prefix` of its own. All passed there unchanged, once their helpers waited for the broker to learn of a new topic or setting, and one that counts offsets for the marker of a commit.

### What a commit costs

Apache's broker answers a commit before it has written the markers, and makes the next transaction wait for them. One broker of 4.4 shared four busy cores with the test. Each figure is the median of 60 commits of one record, in three alternating runs.

| `transaction.version` | With 50 ms between commits | Back to back |
|---|---|---|
| 2 | 7.3, 7.9, 5.2 ms | 32, 26, 26 ms |
| 1, as in Kafka 3.9 | 7.5, 7.0, 6.9 ms | 29, 30, 30 ms |

The protocols do not differ here, against our guess. A purge commits once for each partition that has rows, so one over many small topics pays the second figure each time.

## Wrong guesses

- **That the sink would break first.** The tests did. Three things that they assumed hold only for kfake:
  - A commit is answered before its markers are written, so a reader that stops at a partition's end can miss the last transaction. `AwaitMarkers` waits for the last stable offset.
  - `DeleteRecords` is refused for a topic that is only compacted. The test of retention ignored that error, and so had dropped nothing.
  - A new cluster makes its topic of transactions at the first request. On busy cores that took over the 8 s that `create` allows a sink's check, which then failed with `COORDINATOR_LOAD_IN_PROGRESS`. That refusal loses nothing and can be repeated. The harness now makes the topic first.
- **That short segments would make the cleaner run.** The sink sets `min.compaction.lag.ms` to the brokers' retention, so the test has to lower that.

Flink's bundled SQL connector was not to be had for 2.1. The plain connector and its dependencies, in Flink's `lib`, do the same work.
