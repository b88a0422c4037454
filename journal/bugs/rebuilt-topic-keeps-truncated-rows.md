# A topic for events kept truncated rows through a snapshot

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After `TRUNCATE` under `readers=events`, an update to `copies` and a snapshot, the old rows stayed.

**Cause.** The register forgot an id whose rows were never deleted.

**Fix.** It marks a topic that is written for events. A sink for copies deletes all its rows there, of any id, and has its tables scanned.

**Cost.** A reading of those topics, and a scan.

**Test.** `kafka.TestATopicForEventsIsRebuiltForCopies`.
