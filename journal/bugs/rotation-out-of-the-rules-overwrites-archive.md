# A rotation out of the rules, or one that a seek skipped, overwrote an archive's rows

**Found by** a reading of the code. An independent model-run test of the sinks found the case of a seek.

**How it showed.** An archive followed only `shop.log`. After `RENAME TABLE log TO log_2026, log_next TO log`, the new table's rows replaced the kept ones of the same keys, in every kind of sink. So they did after a seek over a repartitioning and a rotation within the rules.

**Cause.** A new table went on in the rows of the last of its name, which is right after a `DROP` or an online schema change. No sink could tell those from a table that had only left the stream, or whose id a skipped DDL had changed.

**Fix.** The archive's notes say which tables have *departed*, also among the DDLs that a seek skips, and the driver tells every writer. After a seek over history that cannot be read, or between two subscriptions, any table that the list lacks counts. Each writer sets those rows aside when another table takes the name. A webhook stores nothing, so its receiver is told at once of a rename. The source marks the steps of gh-ost and pt-online-schema-change by their names, and those go on in place as before.

An independent model-run test found two gaps in the first version. A subscription that was created again had no notes, and so overwrote. The first mend of that held only if the successor was in its first list. And the readers of files went by a table's last departure alone, so a replay put its files under its successor's next name, which `files.TestAReplayLeavesADepartedTablesFilesAside` shows.

A flag in each destination was weighed, and would have missed the seeks. Setting a table aside whenever a list shows another id would need no notes, but a crash just after a `TRUNCATE` looks the same, and so does every seek over one.

**Test.** The chapter "departures" of `tables.TestEverySinkConforms`.
