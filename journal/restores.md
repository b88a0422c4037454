# A restore passes the guards of a seek

## The problem

A seek checks what it skips, an update refuses to make an archive a mirror, and both refuse to lose a takeover's snapshot. Those guards were in the requests' handlers.
A restore of etcd is an import of each subscription over itself, and no handler sees it. An independent test found five ways in which it did what a request may not, and four of them deleted rows.

## The rule

A restore or an import may do only what some request could have done. Where the guard needs TiDB's definitions, it runs as the stream opens, since a catalog is mended before any are read, and by processes that read none.

| A request | A restore or an import |
|---|---|
| Cannot make an archive skip less | Goes on under the copy's latest terms |
| Checks the DDLs that a seek skips | Checks those that a mirror skips, as its stream opens. An archive skips none |
| May only begin a takeover's exact snapshot again | Does just that |
| Fails for a loss, until a snapshot | Fails for any loss since its export |

## Terms

A copy's terms are its sink's URI and a consumer's `--copy`. The name's claim has the latest, with their time, for each of the last four destinations. The data directories copy claims, so terms outlast a restore of PD too.

| Option | Why not |
|---|---|
| Let a new URI raise the stamp | The restore is then held, but its remedy, `resume --claim`, reloads under the old URI and deletes the rows. So does the import of an older export, which is now outdated |
| Keep only `skip`, `readers`, `audit` and the routes | `adopt`, `transactions`, `replaced-key` and the times of expiry protect data too, and the list would miss the next |
| Refuse the import | The operator would have to edit the file to say what the ledger already knows |
| Rely on the destination's own record | Archives have that too. But a webhook stores nothing, and the other settings are in no such record |

None of those was built.

**A wrong guess** was that the settings' own times would do. A `resume` sets the URI again as it is, and an export has one time for all settings. So a `resume` or a pause of a held subscription would have made the backup's URI the latest. Terms have a time of their own, which moves only when they change.

A move goes back too, but [only with `--claim`](bugs/import-takes-a-move-back.md).

A pause still goes back with etcd, since it must work without the ledger.

## Losses

A loss is judged once, against the subscriptions that there are. Five bugs were one mistake: a subscription came to those keys or that time later, by a change, an import or a start in the past. Each now has the losses of its keys judged first, and then reads their records.

| Option | Why not |
|---|---|
| An id for each added range | Tables get other keys with no command, and the ids would need a bound and a merge, as edits do |
| Survey all of a subscription's keys at each change, and raise its one id | A change of one prefix would list up to millions of shards |

Nothing says when a shard was lost, only when that was noticed. So a start between the two is refused too, though its history may be whole.

## What stays of earlier releases

No process from before `5f0f7990` can run beside this one, so the code for that is gone: the placing of sinks by hash alone, and the waits that excused such a puller.
`ownership/legacy.go` and `ForgetGuess` stay. They read what `9638e84` stored, and every release must still open that.

Raising the format at once would have ended the old processes just as surely. But one restart by mistake would then take the whole cluster down, with no way back. So it is the new process that refuses to start.
