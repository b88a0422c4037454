# A file sink that had never run wrote to a folder with no mount

**Found by** an independent model-run test of [the rule for moving parts](../sinks-follow-health.md).

**How it showed.** Eight file sinks were created and paused, and a puller without the mount joined. After `resume`, four ran there. They wrote only to its local disk, and said that they delivered.

**Cause.** `create` made sure that all runners found the same folder, and then forgot which. The identity was stored by the first runner to open it.

**Fix.** `create`, and an `update` that moves a sink, store the folder that was checked. That is a second write. If it fails, the log says so, and the first runner decides as before.

**Test.** `sinks.TestAFileSinkThatHasNeverRunKeepsToTheFolderThatWasChecked`.
