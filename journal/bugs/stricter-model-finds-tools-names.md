# With no excuse for tools' names, the model found leaks and needless stops

**Found by** [the model of withholding](../rules-apply-forwards.md#no-name-is-excused), but for the last, which an independent model-run test found.

| History | How it showed | Cause | Fix |
|---|---|---|---|
| 300,039,790 | `!shop._*` left a replay the past of a table that a user had renamed to `_users_del` | Any swap counted as a tool's | Only the table's own shadow counts |
| 300,017,423 | An answer sent, from the stop, the rows of a table that the same command excluded | That had another table's shadow name, and so counted as allowed | Such a table counts from the command |
| 300,012,805 | A swap took a listed `_users_gho` from the copy with no stop, and the next command was refused | Streams asked only about the table that left a name | They ask about the name too |
| 300,056,391 | A seek listed a table in silence | A shadow table that a rule sent passed its listing to its original | It does not |
| 300,050,424 | A listed `_cards_new` stopped the stream when it was truncated | No stream can tell that from a tool's new copy of a withheld table | The command that withholds `cards`, or ends the rule that named `_cards_new`, asks for its name |
| 300,118,385 | A seek over lost history sent a withheld column that had been converted and renamed | Another column had got its name, and was taken for it | Over unseen DDLs, a column with a new name may be any whose id has gone |
| 300,169,509 | A copy lacked an exchanged partition's rows | The turn scanned only if no other partition was still hidden | It scans if any is freed |
| 300,220,465 | An answer sent, from the stop, a tool's copy of an excluded table that had been swapped in | Any shadow table's swap counted as one of the copy's table | Not if the original waits |
| 300,248,239 | A narrowing left out a listed `_users_gho` before its truncation | No tool's name vouched for its past | It does if the table keeps that name |
| 300,377,871 and 300,399,557 | A column or a table was renamed and then dropped. A new rule for its first name left a replay its values under the second | A narrowing only went backwards | What has gone is judged by its earlier names too, also from before a swap, which the first fix missed |
| 300,436,991 | An answer sent a leftover's withheld column, whose name had been exchanged | The list recorded no columns of a tool's table | It does |
| 300,453,367 | A seek over lost history passed a shadow table whose columns had exchanged their names | `!shop._*` made it count as excluded, so it was not compared | It waits |
| 300,527,372 | gh-ost on a subtracted table stopped the stream | A wildcard had sent an earlier `_users_del`, whose name was then listed | The command asks about that name too |
| 300,579,649 | A table's changes between a stop and its answer were missing, with no word | Two swaps behind the stop looked like a tool's, so the answer was another table's | The command and the status name whatever is left out so |
| 300,601,179 | A command hid a column of a listed `_a_new` that streams had sent | It gave that table a shadow's terms | A listed name gets none |
| 300,613,588 | An answer sent, from the stop, a column that is generated from a withheld one | It passed for a renamed column | What an answer frees is checked for that |
| 300,721,363 | An answer sent a withheld column from the stop, whose name a tool had exchanged | The original was excluded, so its shadow table was not followed | It is, behind a stop |
| 300,767,582 | An answer sent an excluded table's rows from the stop | It had replaced a table that was behind one | Only a shadow table takes over a stop |
| 300,930,658 and 300,003,329 | `--add-table` sent a listed table's leftover without its rules | It had them only by its name, or was no longer tracked | A command stores them |
| 300,934,180 | A replay lacked a table from before it gained a column | It then looked like a copy, and now was too wide to | Only a table that has lost the original's columns counts |
| 300,948,185 and 300,201,891 | A restored consumer got a recovered table or an exchanged partition empty | It had strayed before the command's position | An id that enters the rules counts too |
| 300,439,030 | A flashback brought a listed id back in another table's place, and the answer sent its withheld column | It got only that table's rules | It keeps its own too |
| | pt-online-schema-change's `__t_new` stopped at the swap, if `t` was only admitted | It was taken for the shadow of `_t` | It belongs to the name that has rules, and passes if both have the same |

**What still stops.** A listed tool's name that gets a new id, if a DDL has since narrowed its original or made it wait, or if the last release listed it. And a tool's run on a table with a name of over 59 characters, whose cut names can stand for several tables.

**Tests.** `view.TestHistoriesThatOnceLeaked`, `TestACommandAnswersForAllThatACopyWouldLose` and `TestOrdinaryDDLOfATableWithAToolsNameStopsNoStream`.
