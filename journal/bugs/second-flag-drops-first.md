# A flag that was given twice dropped its first value

**Found by** an independent model-run test that followed the manual as a user would.

**How it showed** `--sink file:a --sink file:b` exited 0, and wrote only to `b`.

**Cause** The flag parser keeps the last value of every flag that is no list.

**Fix** Both programs refuse a second value, for every such flag. URIs, subscription files, access files and JSON already refused repeats.

**Test** `TestNoFlagDropsItsFirstValue`.
