# A second subscription got into a folder, and hid the rows of the first

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** It was created before the first had written a marker. Its part 1 delivered rows of a higher epoch, which beat all later writes of the first.

**Cause.** A place's owner was known only from markers, and each part looked only at its own chain.

**Fix.** The first writer creates `_fairfeed-owner` by a conditional write, and every check and writer compares it. A place from an earlier release is claimed only if none of its chains is another's.

The cost is that a place stays claimed by a subscription that was deleted before its first marker. The error says what to delete.

**Test.** `files.TestAPlaceTakesOneSubscriptionFromItsFirstWriterOn`.
