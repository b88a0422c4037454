# The delete of a large row did not fit its schema

**Found by** a model-run comparison with other systems' manuals.

**How it showed.** It had null in fields that its schema called required, at which Kafka Connect's converter throws.

**Cause.** The values were blanked under the table's usual schema.

**Fix.** That record's schema calls them optional.

**Cost.** None.

**Test.** `kafka.TestTheDeleteOfALargeRowFitsItsSchema`.
