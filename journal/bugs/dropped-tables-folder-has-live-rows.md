# The manual let a folder with a live table's rows be deleted

**Found by** an independent model-run test of the connectors, before any release had the advice.

**How it showed.** With [the fix of a stall](deleted-table-folder-stalls-file-sink.md), the manual gained a sentence: a dropped table's folder can be deleted once the sink has caught up. Three scripts followed it.

- A table was loaded as `staging` and renamed. A second `staging` was dropped, and its folder deleted. That held the first table's only files.
- The DuckDB reader and `verify` failed for every table, since they open every listed file.
- A part that had had the table before a change of parts took the missing files for a damaged backup, and stopped.

**Cause.** Folders go by name, and a rename rewrites nothing. The sentence was written with only the writer in mind.

**Fix.** The sentence is withdrawn, and the manual gives the released way: a seek with a snapshot, and then the older files. To make it true, a rename would have to rewrite its table. The three scripts still fail, since they still delete listed files. In none does a reader get wrong rows: each fails, and a seek with a snapshot mends it.

**Test.** None: no code changed.
