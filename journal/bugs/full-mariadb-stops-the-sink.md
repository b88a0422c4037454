# A full disk stopped a MariaDB replica for good

**Found by** an independent model-run test with disk faults.

**How it showed.** A `CREATE TABLE` while the disk was full stopped the sink, which the manual says would wait.

**Cause.** MariaDB gives error 1005 for that, and for bad definitions too. It counted as a refusal.

**Fix.** The error passes if the number within it is for a lack of disk or files. So do five more errors of a full disk. A first fix, made by reading, expected the system's 28, and InnoDB gives 135.

**Cost.** None.

**Test.** `mysql.TestAFullDiskOrAKilledSessionIsNoRefusal`.
