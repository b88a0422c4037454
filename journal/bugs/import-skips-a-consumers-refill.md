# A fix for topics kept an import from refilling a consumer

**Found by** history seed 9101, an hour after the change that caused it. No release has it.

**How it showed.** After a restore of PD, two subscriptions that had begun with an exact snapshot in the past got no new edition, so a consumer's stored position owed no rows.

**Cause.** An import begins a takeover's exact snapshot again, in place of a refill. It knew that snapshot by a state that every subscription has, though only a Kafka sink for copies acts on it.

**Fix.** The import asks for that kind of sink too.

**Test.** `catalog.TestAnOutdatedImportRefillsAConsumerWhoseExactSnapshotWasUnacknowledged`.
