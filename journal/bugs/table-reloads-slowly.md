# Loading a filled PostgreSQL table again takes 15 to 25 times as long as the first load

**Found by** an independent model-run test of the sinks.

**How it showed.** After a seek with a snapshot, 400,000 rows took 64 s and 1.2 million 137 s. First loads took 4 to 5 s. The table has no watermark meanwhile.

**Cause.** `mayBePresent` looks for the next key with no upper bound, and so walks the dead index entries that the clear has left.

**Open.** A trial that bounded the look-up by its window's last key took 13 s for 1.2 million. It has not been through the tests, nor checked against the plan that the query's comment warns of.

**Test.** No test asserts a speed.
