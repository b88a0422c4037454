# A sink that was created again in another encoding left the old rows

**Found by** an independent model-run test of suspected bugs.

**How it showed.** After a delete, and a create with `schemas=true`, a deleted row stayed and another was there twice.

**Cause.** The clear skipped other subscriptions' records that it could not read.

**Fix.** It reads such a key in every encoding. If one reading is a key of its own, none is a neighbour's, and the row is not deleted, it stops. Readings can be ambiguous, so it deletes nothing.
A sink with no snapshot has no clear, so it reads the topic once for that, unless it has `readers=events`.

**Cost.** The sink needs an empty topic. That reading delays the start at a large shared one.

**Test.** `kafka.TestRawKeysThatAnotherShapeOrStoreHasLeftAreRefused`.
