# A seek that was taken back left a table empty

**Found by** an independent model-run test of the replicas.

**How it showed.** With `adopt=true`, a seek back emptied one table and stopped at another. After a seek to the old position, the first was empty under a watermark.

**Cause.** The stored position was still the old one, so nothing seemed to have been skipped.

**Fix.** All tables are checked before any is changed, so that seek now destroys nothing. Since the server may still refuse a later step, the first one records where the tables are going back to. A stream that begins after that leaves them without a watermark until they are reloaded.

**Cost.** One more commit after a seek back.

**Test.** `test/replicas.TestRules`, "a seek that cannot be followed changes nothing". `test/replicas.TestRules`, "a seek that is taken back half way leaves none".
