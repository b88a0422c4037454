# A moved table that another user owned got its guard back after any edit

**Found by** an independent model-run test of the fixes to the file and PostgreSQL sinks.

**How it showed.** An administrator restored both tables and granted the sink its rights. Later the guard was disabled and rows were deleted. The sink put the guard back, and 3 rows of 5 read as whole.

**Cause.** The table that had been guarded was named in the progress table's comment, which only an owner can write. So the copy looked freshly moved at every claim.

**Fix.** The name is now in a column, `home`, which the sink's ordinary rights let it write. Each claim writes only its own row, so as not to wait for other parts, and a table is a fresh copy only if no row names it. Refusing a copy of another owner would have turned away rights that the manual allows.

**Test.** `test/postgres.TestACopyThatAnotherUserOwnsGetsItsGuardBackOnlyOnce`.
