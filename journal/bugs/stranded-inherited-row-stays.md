# An inherited row whose change of key was skipped outlived its table

**Found by** an independent model-run test of [the fix for topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md).

**How it showed.** An update from key 3 to 77 was too large, and went to the dead-letter place. A `TRUNCATE` then never deleted 3.

**Cause.** The delete had the store's key, and not the one that the register remembered.

**Fix.** It goes through `asReadersHaveIt`, as other deletes do.

**Test.** `kafka.TestAStrandedInheritedRowIsDeletedUnderItsFormerKey`.
