# A replica retried "out of shared memory" with no remedy

**Found by** a model's reading of the code against its servers' manuals.

**How it showed.** A commit that needs more locks than PostgreSQL has room for fails at every try. Nothing is lost.

**Cause.** The server's hint is not part of its message. The sink cannot split the commit, which may be one transaction of the source.

**Fix.** The error says to raise `max_locks_per_transaction`. The sink still retries, since the locks may be others'.

**Cost.** None. The sink has since learned to [divide its own commits](own-batch-outgrows-lock-table.md).

**Test.** `test/replicas.TestRules`, "a lack of locks is waited out with a remedy".
