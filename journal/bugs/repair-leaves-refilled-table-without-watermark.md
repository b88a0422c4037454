# A repair leaves a refilled table with no watermark

**Found by** an independent model-run test of the fixes to `verify`.

**How it shows.** Somebody truncates a replica's table and puts its rows back. `verify --repair` says that the copy equals the store, and the watermark stays null.

**Cause.** Only a reload ends the record that a table lacks rows, and a repair reloads only tables that differ.

**Fix.** A repair also rescans all that the sink has on record as lacking, even if nothing differs. That includes the rows that were left out, in a PostgreSQL table of raw keys too.

**Cost.** That rescan.

**Test.** `TestReplicas`, "a repair brings back the watermark of a refilled table", and `test/replicas.TestRules`, "a row that was left out is doubted though it is there".
