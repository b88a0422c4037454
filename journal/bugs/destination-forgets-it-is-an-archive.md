# An older URI made a mirror of an archive

**Found by** an independent model-run test of backups and upgrades.

**How it showed.** etcd was restored to before `update --skip`. The sink's reload deleted the 60 rows that only it had.

**Cause.** Only the URI said that the copy was an archive.

**Fix.** A replica's progress and a folder's markers record the skips. A sink that would skip less stops before it writes, and names the command.

**Test.** `test/replicas.TestRules`, "its progress says that it is one". `TestAPlaceStaysAnArchiveWhateverItsURISays`.
