# A consumer in a crash loop fired no alert

**Found by** an independent model-run test of the operator's tools, with a real Prometheus.

**How it showed.** A consumer hung on one row, gave up after 30 s, and was started again 5 s later. After nine minutes its lag was as long, and no rule had fired. The first would have been `HoldExpiring`, after 20 hours.

**Cause.** No rule read the acknowledged position. `consumer_delay_seconds` starts from 0 with each connection, which reset the wait of `ConsumerLags` and `ConsumerStalled`. Each connection reset that of `NoConsumer` too.

**Fix.** `ConsumerLags` also goes by how far the position is behind what the pullers have received. That holds whenever all parts had a consumer at some scrape of the last five minutes, and otherwise `NoConsumer` fires. The limit is two minutes, since with 20,000 consumers a healthy acknowledgement waits 40 s for its turn.

During an exact snapshot the position's time stays at the start by design, so at first that rule left it out. It now counts if the acknowledged share has not grown, and the consumer has gone away twice in 15 minutes, or its delay has twice fallen back after passing 10 s. No progress alone would blame a consumer whose snapshot is queued, or that acknowledges only at the end.
A consumer that crashed without ever blocking, and was back before every scrape, looked like the latter. Each such start takes a new session, so `consumer_session` now shows it, and three changes in 15 minutes count too.
One that stores its session and resumes with it takes none, and still shows only in the other two ways.

**Test.** `monitor.TestAlertRules`: the case "consumers that keep restarting", and `exact_snapshot_test.yml`.
