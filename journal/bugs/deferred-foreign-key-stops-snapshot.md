# A table with a deferred foreign key to itself never loaded

**Found by** an independent model-run test that started from other tools' public bug reports.

**How it showed.** Of 500,000 rows that formed a tree, none had arrived after 150 s.

**Cause.** A snapshot reads its shards side by side and commits in pieces. More children came before their parents than the 10,000 that can wait.

**Fix.** When that happens, the rest of the snapshot goes into one transaction, and is acknowledged at its end. The load took 33 s on a busy machine.

**Cost.** Readers see nothing new until then, and a restart begins that part again. Several parts cannot share a transaction, so they still need the key to be added afterwards.

**Test.** `test/postgres.TestASnapshotWhoseParentsComeLastIsCommittedAtOnce`.
