# A seek to a replica's own watermark took that away

**Found by** the test "repairs and operations amid changes", once repairs had become quicker.

**How it showed.** In MySQL and MariaDB the rows were right, but the watermark stayed null.

**Cause.** [Acknowledgements wait for the server's sync](lazy-mysql-log-loses-acknowledged.md), so a time that readers had seen could be past the acknowledged one. The seek then counted as a skip.

**Fix.** Such a seek asks the replica how far it has come. If that is far enough, it waits up to 10 s for the acknowledgement.
The first idea was to take the replica's word. But a crash could then have taken those commits back, and left a gap under a watermark.

**Cost.** A replica's seek to a time that is not acknowledged tries the destination first.

**Test.** `test/tables.TestReplicas`, "a seek to the replica's own watermark skips nothing".
