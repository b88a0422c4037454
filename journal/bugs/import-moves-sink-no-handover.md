# An import that took a sink from a receiver froze the keys that it had shared there

**Found by** a model's reading of [the hand-over](revived-sink-freezes-successor.md), and shown by an independent model-run test of the operator's tools.

**How it showed.** etcd was restored from before a sink's move, and the later export moved it again. Another sink with those keys at the first receiver kept a stale value and a deleted row, under its watermarks.

**Cause.** Only a delete and an update handed keys over. An import that replaces a subscription can move its sink, remove it, or take more keys from it than a tombstone can list for a `clear`.

**Fix.** It hands over the keys that it will neither deliver nor clear there, and marks the place as left. The rest of the import is published first, since an heir's rescan would hide its own later state in the same export.

**Test.** `catalog.TestASinkThatAnImportTakesFromAPlaceHandsItsKeysOver` and `TestAHandOverDoesNotHideTheHeirsOwnLaterStateInThatImport`.
