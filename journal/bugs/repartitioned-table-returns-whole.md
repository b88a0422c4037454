# A withheld table that is repartitioned outside the rules comes back whole

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it shows.** An excluded or narrowed table is renamed to a database that is not followed, given `PARTITION BY`, and renamed back under a new name. All of it is sent.

**Cause.** It has a new id and a new name, and streams do not trace tables outside the rules. The lineage keeps too little of its shape to take it for a look-alike.

**Open.** No fix was tried. [A change of rules does trace this](repartitioned-table-loses-its-rules.md). Streams would have to watch such a table by id, as they watch excluded ones by name.

**Test.** `TestNoRenameLetsAnExcludedTableOut`, expected to fail.
