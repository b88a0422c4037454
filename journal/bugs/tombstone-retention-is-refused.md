# Managed brokers refused topics that keep tombstones for 100 years

**Found by** a model's reading of Confluent's Terraform provider, which records a limit of about two years, and shown on kfake with that rule.

**Cause.** The sink asked for a `delete.retention.ms` that no reader could outlast. Kafka also keeps each commit's marker for that long: at five a second, 12 GB a year in a busy partition.

**Fix.** It is 90 days, or the URI's `delete-retention`. If the brokers refuse the default, the sink tries 30, 7 and 1 days, and logs which it got. A value in the URI is never lowered.

**Test.** `kafka.TestTombstonesAreKeptForAsLongAsTheBrokersAllow`.
