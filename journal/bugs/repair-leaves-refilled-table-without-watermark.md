# A repair leaves a refilled table with no watermark

**Found by** an independent model-run test of the fixes to `verify`.

**How it shows.** Somebody truncates a replica's table and puts its rows back. `verify --repair` says that the copy equals the store, and the watermark stays null.

**Cause.** Only a reload ends the record that a table lacks rows, and a repair reloads only tables that differ.

**Open.** A repair could reload every table on that record. The sink's last error names `change --rescan-table`, which works.

**Test.** `TestReplicas`, "a repair brings back the watermark of a refilled table", is expected to fail.
