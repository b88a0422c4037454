# One owner for each name and destination

## The problem

A catalog can give a copy an epoch or a `Clear`, and then be lost, restored or left. [Witnesses](witnesses.md) were told afterwards, and each catalog guessed from what they had heard.
Every guess had a case that it missed, and each fix added a kind of note. The catalog doubled to 8,518 lines, and five bugs that leave a wrong copy were still open.
Their pages argue that no rule can tell the cases apart. That is true of a rule that looks back. So the step is now recorded first.

## The rules

1. **One owner.** Each name has a claim in a ledger in PD's etcd: a catalog, and a stamp.
2. **Stamp before serving.** The head is written with its stamp and the one that it replaces. Then the claim is swapped. Then each process writes its data directory, and only then serves. Any process can finish that.
   Every epoch is a stamp, and so are an acknowledgement that goes backward and a loss of the store's data.
3. **Equal stamps prove a record current.** Any other is refilled. One that takes only changes goes back behind the replays and clears that the claim lists.
4. **A restored catalog is another.** A heartbeat goes to the catalog and then to the ledger, so a catalog that is behind was restored. It takes a new id. What has equal stamps goes on by itself, unless the original still beats.
   A ledger that is behind a data directory was restored too. The directory's claims are put back, and no earlier stamp proves anything. Nor does one in a ledger that [lacks a catalog which has beaten](bugs/lost-ledger-passes-for-pending-create.md).
5. **Whoever does not own, stops.** The new owner waits for the word of each of the former's processes, or for 75 s. A process serves for 68 s without the ledger.
6. **One writer for each key at a topic or receiver.** The claim is stored under the place too, and a swap depends on every claim there.

Apart from these, every first snapshot and every scan of added keys begins with `Clear`, since all records may be lost.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the ledger lives | PD's etcd | TiKV would outlast PD, and need no data directory. But users rely on fairfeed writing no row |
| The order of the two writes | Head, then claim | Claim first needs no pending state. But a backup from between the two looks like a request that failed, so either that is served stale or every failed request costs a refill |
| How a head is known to be claimed | Each process judges it | A second write that marks it settled doubles the heads written, ends every stream's revision twice, and says nothing of the serving process's own disk |
| What a data directory compares | The version of a key that only it writes | The ledger's last stamp or revision: a puller with an empty disk may start first, and bring that past the witness's again |
| Who owns a place | Each sink its keys | One catalog for the whole place: moving one of two neighbours would hold the other, and any neighbour's change would outdate all their exports |
| `--claim` for an import | Only while the owner runs | Always: every restore script would stop, and the import is already the operator's word |
| A backup with an outdated stamp | Held | Refilled unasked, as before: it silently undoes a change, and makes the later export outdated too |
| A replay whose history is gone | Rows are sent | A refusal leaves only a create afresh, and the copy wrong |
| The format | Catalog 2 still, and exports 4 | Catalog 3 would stop all earlier pullers at once. They keep fields that they do not know, so a head whose stamp is below its epoch is one of theirs, and the epoch stands for it |

None of the rejected ones was built.

## Wrong guesses

- **That a counter would do for the data directory.** It shows a rollback, but a subscription that takes only changes also needs the lost replays, and a file sink the lost marker numbers. The directory has the claims, in 64 files.
- **That a first `Clear` disturbs nobody.** Three reproductions of earlier bugs read `consume`'s first snapshot as rows only. So the command prints those lines only with `--watermarks`, if the subscription has a `--copy`, or if the name was used before. Streams always have it.
- **That at the upgrade either of two overlapping webhooks may go on.** The test of what `9638e84` stored showed the one with the earlier epoch going on, whose changes lose to the other's rows for good. The later epoch now wins.
- **That every seek is a replay.** Thirty-two forward seeks filled the claim's list, and its merged end sent a copy back to its creation. Only a seek that goes back is listed.
- **That `Clear` is enough once everything is lost.** [The model](editions-model.md) left a part's own copy with a key that had become another part's. A snapshot now begins with `Reassigned` too.
- **That a rollback need not restore the list of running processes.** In the model a claim just after one waited for nobody, while the former owner still streamed.
- **That the heartbeat shows every restore to a running puller.** After a backup younger than the last, the cache was ahead for good and `Ack` never returned. A read that is behind the cache now ends the puller.
- **That the catalog would fall below 7,000 lines.** Nine files of 1,494 lines went, and much of five more. But the mirror, the verdicts, places, heartbeats and the upgrade take about 1,100. It had about 8,400, with other additions of the same time.
  Tables and forecasts took it to 8,977. Writing repeated logic once saved 305 lines, and joining 18 small files to others 171 lines of headers, for about 8,500. We found no larger piece to delete: the rest opens stored data or guards a copy.

## What it costs

One puller with an etcd of its own and the stand-in, on three cores of a machine with a load of about 200. Three alternating runs each, in seconds:

| | `9638e84` | With the ledger |
|---|---|---|
| 200 creates, one at a time | 2.8, 3.2, 2.4 | 4.4, 3.3, 3.3 |
| 3,000 creates, 16 at a time | 9.8, 10.5, 7.0 | 11.0, 9.1, 11.3 |
| An import of those 3,200 into a new etcd | 4.2, 2.8, 3.5 | 3.5, 2.3, 3.3 |

At first the 3,000 took 2.4 to 3.7 times as long as before. Letting callers share a read of the ledger gained nothing that showed by itself (4.0 times). Syncing the data directory's files side by side brought it to 1.3.

## Two reproductions that were replaced

The first expected a table to be whole, or its sink stopped, 12 s after a wrong `import --current`. The import now refills, and the table has no watermark meanwhile.

```diff
@@ -15,0 +16,5 @@
+# The import now refills, which takes 50 s at that rate. A table that has no watermark meanwhile must then become whole.
+if [[ $got == *'|f' && $state != FAILED ]]; then
+  sub update s --scan-rate 0; within 60 fresh s
+  state=$(show s .state); got=$(sql 'SELECT count(*), (SELECT bool_and(watermark IS NOT NULL) FROM t_fairfeed) FROM t')
+fi
```

The second imported an export that the command of `c298870` had saved. Fields are no longer packed for such a program, so the import refuses it, and the script follows the remedy.

```diff
@@ -13 +13,9 @@
-sub delete s --force && sub import backup.json && settled s || exit 2
+sub delete s --force || exit 2
+topic=t
+if ! fairfeed subscription import backup.json >/dev/null 2>refusal; then # Its remedy must leave a right copy.
+  cat refusal; grep -q 'set format_version to 2.*new topic' refusal || exit 2
+  topic=new; jq '.format_version = 2' backup.json >edited.json
+  sub import edited.json && sub update s --sink "$kafka/$topic?protocol=debezium&key-format=text&value-format=text" && settled s || exit 2
+  check "the new topic has the 100 rows" test "$(records $topic | copy order | jq length)" = 100
+fi
+settled s || exit 2
@@ -16 +24 @@
-moved=$(records t | jq -s 'group_by(.key) | map(select(map(.partition) | unique | length > 1)) | length')
+moved=$(records $topic | jq -s 'group_by(.key) | map(select(map(.partition) | unique | length > 1)) | length')
@@ -18 +26 @@
-left=$(records t | copy order | jq length)
+left=$(records $topic | copy order | jq length)
```

## What it does not cover

- PD's disk put back together with every puller's.
- Two names whose consumers write to one copy, or one receiver that is given two names.
- A cluster of `9638e84` that runs beside this one, or was lost in a replay before its upgrade.
- A backup that is younger than the last heartbeat passes for the original. Its stamps are still checked, so it loses at most a second of takeovers and five of acknowledgements.
