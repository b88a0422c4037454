# Readers that overlapped kept a PostgreSQL sink from upgrading its progress

**Found by** a model's reading of the PostgreSQL sink.

**How it showed.** With a reader of 1.5 s always under way, every try failed.

**Cause.** The migration waited for half a second at most, so that readers would not queue behind it.

**Fix.** The wait doubles whenever all the readers in the way are new ones. One long reader does not make it grow.

**Cost.** Readers may queue for about as long as one of them lasts.

**Test.** `test/postgres.TestAnUpgradeGetsPastReadersThatOverlap`.
