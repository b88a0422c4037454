# update accepted a table that had been left, and did not fill one that was gone

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** Both updates succeeded, and the subscription then failed.

**Cause.** Any progress row counted as proof that the table was the sink's present one, even a row with no position.

**Fix.** A table with no position is filled. The catalog records when the sink last moved, and a table whose positions are all older is refused. The generation could not tell: a seek changes it too, with no move.

**Test.** `test/sinks.TestOperatingPostgres`, "the sink moves to another table". It used to expect the failure.
