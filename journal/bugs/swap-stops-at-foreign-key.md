# A swap that widened a key stopped at a reader's foreign key

**Found by** an independent model-run test of the replicas.

**How it showed.** PostgreSQL refused `ALTER … TYPE` with 23503, though every item had its order before and after.

**Cause.** A new type has each valid foreign key checked, and the table is empty at that moment.

**Fix.** The keys that refer to such a column become `NOT VALID` first. They still check the readers' own writes.

**Cost.** The key stays `NOT VALID` until its owner validates it.

**Test.** `test/replicas.TestRules`, "a foreign key outlasts a swap that widens what it refers to".
