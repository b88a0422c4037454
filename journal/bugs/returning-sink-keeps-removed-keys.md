# A sink that came back after a snapshot kept the keys that were removed meanwhile

**Found by** an independent model-run reading of the code.

**How it showed.** Remove the sink, remove keys, let a consumer acknowledge that, seek with a snapshot, and set the same folder or table again. It was shown only in a unit test.

**Cause.** A seek marked leftover keys for deletion only while the subscription had a sink.

**Fix.** It does so too if there has been one.

**Test.** `catalog.TestASinkThatComesBackAfterASnapshotDeletesItsStrays`.
