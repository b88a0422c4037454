# A registry that limits its rate stalled the sink for good

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** With 40 tables and 25 registrations a second, no row came.

**Cause** A 429 failed the writer, and the next registered every schema again.

**Fix** A 429 is retried, and the ids outlive the writer.

**Test** `TestARegistryThatLimitsItsRateOnlySlowsTheSink`.
