# A subscription does not say that it leaves out keys among the tables

**Found by** an independent model-run test of `apply`, and a review of the journal.

**How it showed.** The file from `describe --yaml` could not create a wide subscription again, since it lacked `sql_keys_only`. And one that was made before the store had a table [left such keys out](raw-keys-of-no-table-vanish.md) with no word.

**Cause.** The flag is not stored, since every stream does the same with or without it.

**Fix.** If the keys have ids that no table has, `describe` says what is left out, and its file has the field.

**What failed.** We first ran a create's own check. That waits a second for later definitions before it refuses, which is all the time that a description has, so the line came and went.

**Test.** `tables.TestADescribedFileCreatesAWideSubscriptionAgain`.
