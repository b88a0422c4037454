# A NULL in an AUTO_INCREMENT column became a number

**Found by** an independent model-run test of the replicas.

**How it showed.** The source had NULL and the replica 9, under a watermark.

**Cause.** `AUTO_INCREMENT` made the column `NOT NULL` at the server, where an insert of NULL then asks for the next number.

**Fix.** Only an integer that takes no NULL keeps `AUTO_INCREMENT`. That also covers a `DOUBLE`, on which MySQL 8.4 refuses it.

**Cost.** Such a table is altered once.

**Test.** `test/replicas.TestRules`, "a NULL draws no number" and "a double may be auto-incremented".
