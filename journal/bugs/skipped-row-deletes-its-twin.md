# Leaving out a row deleted the one that it collided with

**Found by** an independent model-run test of the replicas.

**How it showed.** `BOB` was refused beside `bob`, and became a dead letter. Once the source had deleted `BOB`, the watermark was back and `bob` was gone.

**Cause.** Deletes compared keys in the server's collation.

**Fix.** A delete also compares the characters. PostgreSQL's upsert, which overwrote such a twin under a nondeterministic collation, now refuses as MySQL's did.

**Cost.** A text key is sent twice in a delete.

**Test.** `test/replicas.TestRules`, "a row that is left out spares its twin".
