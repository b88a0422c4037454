# A reconnect put a table under another's condition

**Found by** an independent model-run check of clients' records, twice, under rules that name single tables and with no fault. It was never released.

**How it showed.** A table had been sent whole. After a plain reconnect, and with no `Clear`, it got only the changes that another table's `--where` picks.

**Cause.** The [lineage](../lineage.md) rests on a DDL teaching the same each time it is traced. It did not. A second part, a reconnect or a seek traced a swap again, saw what had been learned at or after it, and added aliases as of the swap. Those counted at once for every stream that opened.
The DDLs of the first log, played to the tracer, show just that: the table is whole after one pass and narrowed after two. The first guess, that parts differ on the tables that are gone, was not this case's cause, but was right too (6 below).

A seeded test then compared streams that open anywhere, and found these:

| | What a step went by | Effect | Now |
|---|---|---|---|
| 1 | Holds that a table gets later, and aliases that the same step had added | A swap gave it the other's rules in retrospect | It takes tables as they were before it |
| 2 | A twin's name that a later excluded table brought | An earlier look-alike was released in retrospect, with no rows | Such a name counts from then on |
| 3 | Aliases and renames by id, although a second `EXCHANGE PARTITION` gives a table another's former id | Each of the two got the other's rules or release | What is carried to an id counts from that DDL |
| 4 | A hold that an exchange brings later, under the same name | The table was held back in retrospect | That hold says nothing of the time before it |
| 5 | Names that are given up later | A rename was recorded only at the second pass, and ended a hold | Only those given up by then |
| 6 | A departed original's rules as of the stream's opening | Parts judged a new table differently | As of its departure, and the first judgement stands |
| 7 | For a table dropped before the rules were set, the originals at the start of whichever trail was traced | The comparison of rules could take it for held back while the stream listed it | It is judged once, with all that the trail says |

A third wrong copy, after a seek and a `change`, left no record of its table. A fourth came with those seven fixed: after a `change --add-table` of another table, one that had come whole was under a condition.
The former rules share the lineage. So whatever a change learned of the past seemed to have held under them too, and it owed no rows. The test now checks that as well.

| | What a change learned | Now |
|---|---|---|
| 8 | The earlier names of a table that got a hold later. One of them then passed for its taking an original's place. By reading, this was the fourth | Names are recorded from the hold on |
| 9 | An earlier id got the aliases of the table's present one, with their old times | They count from the time of the rules |
| 10 | A new rule held a table back in the past, so that a swap gave it an old rule too | Such aliases are marked, and the former rules are also tried without them |

For 10, a first attempt let the former rules' judgement of a look-alike stand. It mended none of the four seeds, since their holds came from the new rules.

**Fix.** As in the last column. The lineage has five more fields, and one that lacks them opens as before. Setting rules or seeking may pass over the trail once more.

**Tests.** `tables.TestAReconnectPutsNoTableUnderAnothersCondition` and `view.TestStreamsAgreeWhereverTheyOpen`.
