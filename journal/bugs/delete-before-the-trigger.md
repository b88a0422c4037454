# A delete at a replica went unnoticed before the table had its trigger

**Found by** an independent model-run test of what the manual admits.

**How it showed.** One locked table put off every table's trigger for a minute. Meanwhile ten rows were deleted from another, under a rising watermark.

**Cause.** Triggers came after the commit that showed a watermark, and all shared one pause.

**Fix.** A table gets its trigger before its rows. Each locked one has its own pause, and withholds the watermark.

**Cost.** A `VACUUM` of an adopted table delays the first watermark.

**Test.** `test/replicas.TestRules`, "a table that lacks its trigger withholds the watermark, and holds up no other's".
