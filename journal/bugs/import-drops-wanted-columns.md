# An import dropped wanted columns from a replica

**Found by** an independent model-run test of [the fix that lets a replica's refill skip its replay](outdated-import-stops-replica.md), which caused it.

**How it showed.** After an export, a hidden column was dropped, and others were added or converted. The import took those for the hidden one, and dropped them under a fresh watermark.

**Cause, fix and cost.** Those of [the renamed column that an import let out](older-export-lets-column-out.md): nothing followed the skipped DDLs, so the rules had to guess.

**Test.** That bug's.
