# Connect's schema did not declare `clear_own`

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** A reader that keeps only declared fields, as Kafka Connect does, kept 50 leftover rows. Connect was modelled, and not run.

**Cause.** The field was added to notices, and the test of the schema used a notice without it.

**Fix.** The schema declares it.

**Test.** `encoding.TestSchemasDescribeTheirPayloads`.
