# A job of IMPORT INTO that could not be read counted as ended

**Found by** a model's review of the design.

**How it showed.** By reading only. Watermarks would pass its table until a label or a mode showed, and only the log would say so.

**Cause.** A failed decoding gave the same answer as a finished job. The same review found a stream dropping the error of its disk when it could not hold changes.

**Fix.** Only the three columns that matter are decoded. If even those cannot be, the job holds every table, and the status says to delete its row once it has ended. The stream's heartbeat now has the disk's error.

**Cost.** All tables are scanned after such a job.

**Test.** `tables.TestAJobThatCannotBeReadHoldsEveryTableUntilItsRowIsDeleted` and `pipeline.TestAStreamSaysWhyItCannotHoldChanges`.
