# An upgraded table that began with no snapshot read as whole once some keys had been scanned

**Found by** independent model-run tests of the file and PostgreSQL sinks, and of the operator's tools.

**How it showed.** `9d9df55` made a table with `--snapshot=no`, and added a prefix. After the upgrade it had 2 rows of 4, and a watermark.

**Cause.** That release did not record skipped rows, so they were inferred from the lack of any snapshot. But the scan of some keys counts as a snapshot.

**What failed.** Two fixes listed the histories that are known to lack rows, one for a catalog and one for an export, and trusted all others. They missed a rescan of some keys, an import that sent no rows, and a seek with no snapshot.

**Fix.** One rule judges both, and it trusts only what the record shows (`shape.mayLackRows`). A subscription that began with no rows is whole if it was sought with a snapshot and has scanned nothing since, or if its edits have scanned every key. Keys that an edit added with no scan count as lacking in any subscription. This release's own seeks, changes and imports record the answer either way.

**Cost.** Some sound tables lose their watermark until a seek with a snapshot: those that began with no rows, were filled by a seek, and then scanned more keys, or whose filling edit has been forgotten.
No rule could spare them. Two tables were made with `9d9df55` and `--snapshot=no`, sought, and given a second prefix. Only one's seek had a snapshot. One table had both rows and the other had one, and their exports differed only in names, timestamps and sessions.

**Second fix.** A table that began with its rows was still trusted, whatever that release had done since. Now the rule goes by the last generation, so a seek that cannot be seen to have had a snapshot counts as one forward. A dead-letter place, or a key that was passed in this generation, counts as a row left out.
A create, and the first `update` or `pass`, record the answer, so that this release's own dead letters are judged by the table's list.

More sound tables lose their watermark for that: those last sought back, sought and then given more keys, with an unused dead-letter place, or whose passed key has since been written.

**Still wrong** where that release erased the last trace: a dead-letter place was removed from the URI, a pass was lost in its export, or a later change forgot an edit with `--changes-only`.
The first leaves only a higher version of the sink, as every `resume` does. The second leaves an export like any other. No rule can tell these from sound tables, so only taking the watermark from nearly every upgraded table would catch them.

**Last fix.** The inference is gone. A subscription with no record lacks rows until a seek with a snapshot. What `9638e84` inferred and then stored, at an `update` or a change, cannot be told from its own record, so its changelog's list of tables to rebuild still holds.

**Test.** `catalog.TestACopyOfAReleaseThatKeptNoRecordIsWholeOnlyAfterASnapshot`.

**The stored guess.** It is the same field, with the same value, as a true record. But `9638e84` gave the catalog its first id, which is a timestamp, as a subscription's is. An older subscription now lacks rows unless it can be seen to have had a snapshot since.
With the three releases' own programs, a table that had dead-lettered a row under `9d9df55` had a watermark under `9638e84`, and none under this one. Its neighbour, which `9638e84` had reloaded, kept its own.
The cost is that sound tables of that age lose theirs too, until a seek with a snapshot. `catalog.TestACopyThatAReleaseWronglyRecordedAsWholeIsNot` shows it.

**The exported guess.** `9638e84` and `f4bab5e9` passed it on in their exports, and in its new catalog nothing tells it from a true record. So a subscription to keys that either of them imported is doubted too, unless it has had all its rows since.
Their exports are judged by the same rule. Those name the exporting catalog, and sessions count from the last import, so one that was made there and never moved keeps its watermark. So does any subscription to tables, since the release that guessed had none.
The cost is that a sound table which those releases moved has no watermark, and a folder's markers say that it is partial, until a seek with a snapshot.
`catalog.TestAGuessThatWasExportedIsNotTrusted` and `TestAGuessThatAnEarlierReleaseImportedIsNotTrusted` show it.
