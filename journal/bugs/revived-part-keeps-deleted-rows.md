# A part that came back kept a deleted row of keys that were removed and added again

**Found by** an independent model-run test of the clients.

**How it showed.** With one part, a prefix was removed and a row of it deleted. `--parts 2 --add-prefix` gave the prefix back to the second part, whose old copy kept the row.

**Cause.** Added keys were taken to be absent from every copy. That holds only for a copy that heard of their removal.

**Fix.** A subscription remembers which keys have ever left a part, and clears them when they are added again. Clearing every add would be simpler, but makes a Kafka sink read its whole topic for each new tenant.

**Test.** `catalog.TestKeysThatComeBackAreClearedFirst`, and `test/editions`.
