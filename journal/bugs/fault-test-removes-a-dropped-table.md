# A fault test removed a table that might be gone

**Found by** a whole run of the tests on a busy machine.

**How it showed.** In `TestFilesAndWebhooksOutlastCrashesAndChangesAmidRandomSQL`, `--remove-table '*.t'` was refused: "leaves out no table".

**Cause.** The test's own. Its random SQL drops `t` before that command. The name counts only while the sinks' position is before the drop, and that depends on how far they had come when they were killed. The guard against typos is the same in `5f0f7990`.

**Fix.** The test writes `*.t*`, as the refusal advises. No other table of it matches, and its statements, seed and comparisons are the same.
