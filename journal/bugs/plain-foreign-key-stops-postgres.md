# A reader's foreign key stopped a replica in PostgreSQL

**Found by** an independent model-run test of the replicas.

**How it showed.** A child and then its parent were deleted, and both fell into one commit. A user who may not switch foreign keys off got 23503 at every try. `ef3b092d` had passed.

**Cause.** A window wrote its tables in the order of their ids.

**Fix.** It deletes from referring tables first, and writes to them last. If that still breaks a key, the window is divided. Making the keys deferrable was weighed: it alters the reader's constraint, cannot defer `RESTRICT`, and names no row when the commit fails.

**Cost.** One query for each such user's commit, and one part for a window with related tables. After a division, commits stay smaller for ten minutes. An update of a unique value in a parent, which is a delete and an insert, still needs the grant.

**Test.** `test/replicas.TestRules`, "foreign keys that stay on get an order that they allow".
