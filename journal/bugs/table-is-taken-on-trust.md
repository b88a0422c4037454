# A replica took tables on trust for which nobody had given their word

**Found by** an independent model-run reading of the replicas' code.

**How it showed.** In a test of the writer alone, each of these had a watermark: a table that was added to an adopted replica, empty tables to which it was moved, and a table that another subscription had left in mid-reload.

**Cause.** `adopt=true` vouched for any table at any time. Taking one table also deleted all of its former owner's progress.

**Fix.** The word counts only at the takeover, and not against what the former owner has recorded. The progress lists the tables that lack rows. A former owner loses only its watermark and its session.

**Cost.** Those cases need a rescan or a snapshot.

**Test.** `test/replicas.TestRules`, "a table that is added later is not taken on trust". `test/replicas.TestRules`, "a table that was left in mid-reload needs a snapshot, and keeps its rows". `test/replicas.TestRules`, "a subscription that loses one table keeps its others".
