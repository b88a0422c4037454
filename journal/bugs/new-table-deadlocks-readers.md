# A new table deadlocked readers of the watermark in MySQL

**Found by** CI, in `test/replicas.TestRules`.

**How it showed.** Two subtests lost their connections at once, as if the server had crashed. In one of about ten runs on a busy machine, a reader of `fairfeed.replicas` got error 1213 instead.

**Wrong guess.** We took it for a crash of MySQL 8.4.2, and ran thousands of `KILL`s, truncations and status queries side by side. The server survived.
It was the test that had killed it. A third subtest had panicked 0.1 s earlier, and Go runs the cleanups before it prints a panic. A second panic, over a lost connection, was printed first and ended the process. So the first one's message is lost, and that it was this deadlock is inferred.

**Cause.** The sink ran `CREATE DATABASE IF NOT EXISTS` before each `CREATE TABLE`, and MySQL locks the whole database for that. It waited for another sink's `TRUNCATE` of the guard, which waited for a reader, who had queued behind it to open a table.
Those statements alone deadlocked 9 of 1,098 reads. The lock also made a new table wait for any DDL in its database.

**Fix.** The sink creates only a database that is missing. The test logs an error before it panics, and the lab's servers print their logs if they die.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "a new table needs no lock on its database".
