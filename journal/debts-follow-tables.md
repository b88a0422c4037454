# Debts that follow tables

## The problem

[What a copy is owed](what-a-copy-is-owed.md) is a set of keys, and a DDL gives a table other keys. A rescan took the ids of its own time, a change of rules compared at the position, and a seek carried the old ids.
Each dropped what it did not know. Thirteen reproductions showed it, most with no fault and under a fresh watermark.

## The rule

A stream that passes a DDL already makes up for it: a new id is either empty, and filled by its changes, or scanned. So a debt need not be translated from id to id. It must only not be dropped, and whatever takes a copy across DDLs by another way must ask what they did.

| Way across a DDL | What is owed | Where |
|---|---|---|
| The stream has yet to reach it | Ids that it lacks stay owed until it has passed the last edition | `merge/guide.go` |
| A seek skips it | What the stream would have scanned, by the function that streams use | `deliver/tables/skipped.go` |
| The former rules may have passed it | Every table that the rules treat differently at any time up to now | `deliver/tables/compare.go` |
| The copy goes back behind it | The later changes. `Batches` may not leave them out, and a seek that skips them owes the rows | `tidb/schema/behind.go` |

`publish` refuses a seek, a change or an import that owes fewer rows, clears, rules or changes than the state that it was made from. For an import, a claim or a restore that is the export, and an outdated one that wants rows owes them all. It has caught nothing so far.

## Choices

| Choice | Rejected | Why |
|---|---|---|
| Debts stay keys | Debts by name, resolved in the stream | Names swap, and positions, exports and clears would each need a new format |
| A seek works out its debt as it is made | Recording the skipped times for the stream | The seek gives up the hold on that history |
| Rules are compared as a stream opens | Storing the keys with the change | A restored position is older than any that the change knew of, and a puller may pass a DDL before it hears |
| Unknown history owes every table | Refusing the seek | The remedy would have been that snapshot |
| New columns or conditions bring rows with no snapshot too | Refusing until the command says which | The manual prescribes that command after a DDL has stopped a stream, and a DDL brings such rows already |
| `Batches` repeats the changes that were undone | Scanning those tables | A puller cannot tell which consumers leave changes out, so all would get the scans. The price is that an added column has changes come twice |
| A replica's refill skips the replay | Skipping it for all | A topic's or a webhook's readers may want every change |
| The catalog and positions only gain fields | New formats | Every earlier puller would exit when the first new one started |

One wrong guess: I first held that a seek forward owes nothing for a table that was created in the skipped time, since its rows are skipped changes. But after a seek back, the list of tables has dropped rows that the copy had. Taking that seek back lost them all.

## The check

The [model of editions](editions-model.md) has no DDLs. `TestCopiesAreRightAfterRandomOperationsBehindDDLs` runs on real pullers instead. In each round the source makes about 25 DDLs, and then each of 16 operators reads some parts some way, and changes, seeks or imports its subscription.

Its first form was weak. Most DDLs met empty tables, and most snapshots were unfinished, so that every row came again anyway. It still is, for faults that need three steps in one order: with one rule switched off at a time, four seeds caught only one rule of four.
So `TestACopyIsRightAfterOneOperationBehindADDL` plays those histories by themselves.

`TestCopiesAreRightAfterRandomOperationsBehindImports` adds flashbacks, imports that overlap or are retried, seeks past their ends, and copies that began with no snapshot.

| Test | Seeds | Result |
|---|---|---|
| DDLs | 201 to 300 | One failure: a position of a later edition was taken for a backup, which `6247f363` fixed |
| DDLs | 140 others, on three later builds | All passed |
| Imports, first form | 16 | Ten met a safe refusal whose remedy the operators did not follow. One more run met a mistake in following it |
| Imports | 2001 to 2100 | 97 passed at the first try. Two timed out at PD on a starved machine, and passed once operators repeated such requests. In 2089 the check missed a rescan whose row had changed afterwards, and passed once that was mended |
| Imports, on `7c657011` | 3001 to 3100 | All passed at the first try, four at once on four cores |
| DDLs, on `f4bab5e9` | 2001 to 2003 | All fail, with rows that are missing, stale or not rescanned |
| Imports, on `f4bab5e9` | 2001 to 2003 | All fail at a flag that it lacks. With snapshots for all, two lose imported rows, and one is refused a rescan |

## Leads that were settled

| Lead | Outcome |
|---|---|
| A copy by name, and a shard that is lost before an import | Shown and fixed: [the first](bugs/copy-by-name-is-wrong-after-seek.md), [the second](bugs/shard-lost-before-import.md) |
| A restored batch's position is dropped; an empty puller hides PD's restore | Fixed earlier: [the first](bugs/restored-batches-miss-changes.md), [the second](bugs/empty-puller-serves-restored-pd.md) |
| A change that changes nothing voids no late one | Ruled out by `catalog.TestAChangeThatChangesNothingStillOvertakes` |
| An import in mid-replay makes a refused position valid | It does, and takes that position back to the replay's start (`VouchedTS`). `catalog.TestAnImportDoesNotCutAReplayShort` plays the import |
| `carryReplayOn`, `mendUnasked`, a lagging part that refills all, and witnesses that go by a subscription or a whole URI | They concerned the detection of a second cluster, which [one owner](one-owner.md) has replaced |
| Stray keys after an import through `9d9df55`, a half-upgraded table that read as whole, and settings with no time | Not reproduced. Each needs a running puller from before `f4bab5e9`, where rolling upgrades now begin. [A fault that fits](bugs/mixed-releases-table-reads-whole.md) the second was fixed, and such a table [is no longer trusted](bugs/upgraded-table-without-snapshot-reads-whole.md) |
| Parts that share a copy without keys, and a restored part with no position | They stand, as below, and the manual says what to do. The latter sends the same request as any consumer that stores no position |

## What is left

- A copy that parts share without the rows' keys is wrong after a seek. The tests' copy follows the manual.
- If a restored copy has no position at all for a part, that part begins at its acknowledgement. The other parts are refused.
