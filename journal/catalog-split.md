# Splitting the catalog

## The problem

One object of 202 methods and 10,500 lines read etcd, decided every command, and judged ownership. Create, change, seek and import each had a loop of its own around etcd, with the decisions in closures between the writes.
So nothing could say what a command would do without doing it, and the roll call had nine booleans.

## What was built

| Package | Job | Lines |
|---|---|---|
| `catalog` | Reads, caches and commits | 3,400 |
| `subscription` | The state, and what follows from it | 2,850 |
| `ownership` | The registry, its local copies, heartbeats and the wait for peers | 2,650 |
| `command` | Create, change and seek | 1,070 |
| `exports` | The format, and import | 650 |
| `sinkstate` | What sinks store | 280 |

A command's `Plan` takes the state and a timestamp, and returns a draft. It may count shards and read definitions, and writes nothing. One path stages and publishes every draft, and a dry run stops before that.
A draft keeps its shape, and builds its head and positions again after each acknowledgement that comes first. Planning afresh would upload a large shape at each conflict, and a busy subscription could never be changed.

The order of work was to cut the seams inside the one package, with every test passing, and then to move declarations with a throwaway program that exported whatever crossed a border.
The 285 tests stayed in `catalog`, since they test through it. Only those that reached into a command's steps or the registry's mirror were rewritten.

## Wrong guesses

- **That it would be shorter.** It is 860 lines longer. One commit path saved little, since the four loops were short. The rest is import blocks, comments on what became exported, and interfaces.
- **That the readers of old data could go.** The code for older programs had gone already, but for `import --current`, which the last release documents. What is left reads records that a running cluster may never have rewritten.
- **That the timestamp could be taken at any time.** It now precedes the census. A check that no position is after it then refused a change of a subscription that acknowledged meanwhile. The catalog's tests missed that, and a test with a slow broker found it.
- **That a dry run needs only the plan.** History that is gone was found by placing the hold, so `apply` changed twenty subscriptions before it met a bad start.

## Retries

Every conflict used to be retried at once, for ever. A retry now pauses for a random time of up to 32 times the last try, and gives up after 100. So the pause grows with etcd's slowness, with no detector.
A hundred consumers took over the parts of one subscription together, in a bubble:

| A call takes | Tries for each | Calls a second | All done in |
|---|---|---|---|
| 20 ms, with no pause | 50 | 2,534 | 4.0 s |
| 20 ms | 5 | 358 | 3.3 s |
| 200 ms | 5 | 61 | 21 s |
| 1 s | 8 | 25 | 72 s |

A lock for each name was not built. A takeover can wait seconds for PD inside its edit, and a pause must work without PD.
A caller that gave up while the registry's mirror was catching up also cost a read of the whole registry, just when etcd was slow. The events are now kept for the next caller.

## Tests in a bubble

Real etcds serve their API over `bufconn`, and etcd's client has one global channel that must be set to nil. Three running catalogs play ten minutes of crashes, partitions and slow links in about 4 s, with no timer shortened.
The bubble's tests caught five of six planted faults: no pause, a grace longer than the listing, writes that ignore a position's or a head's revision, and a hold that runs ahead. It missed a draft that is rebased over a later rescan, which now has a test of its own.
It also found [a bug in the judging of heads](bugs/stale-mirror-mends-a-sound-subscription.md). Its first oracle was wrong: a seek to now may go behind a position that is acknowledged while it is stored.

The model of two clusters moved in as well. On three shared cores, one run each:

| Histories | Before | Disks and sockets in memory | And in a bubble |
|---|---|---|---|
| 16 stepped | 17.1 s | 9.0 s | 7.7 s |
| 4 whose pullers beat by themselves | | 24.9 s | 3.5 s |

No time passes within a call in a bubble, so no heartbeat would race with one. The second kind therefore gives each call up to 10 ms. The 15 mutants of [the model](ownership-model.md) are all still caught.

## Apply

`apply` compares each file with `describe`, previews the requests that would close the gap, and sends the same requests. It has no call of its own, so tokens, retries and gateways needed nothing new.

| Choice | Why |
|---|---|
| A change can replace the rules for tables | Appending can reach the same tables, but never ends a withholding, and leaves rules that no file has |
| Only the rules that differ count as given | A given wildcard admits every waiting table, so any edit would have sent them |
| The sink and the content change in separate runs | In either order, one destination could get rows that were meant only for the other |
| A preview only connects to a destination | The usual check creates topics and tables. So it cannot tell whether a new URI is another destination, and always asks |
| After the answer, it plans again and compares | An operator may take minutes, and a key that was added meanwhile would be removed unseen |

## Checks afterwards, at `c3e279ca`

The history check passed all 39 new seeds that it finished on a busy shared machine: 22 from 66101, and 17 from 66001 with `--extras edits,restores,etcd,batches,sinks`. Issue 66 asks for 100.

A throwaway script, by one who had not written those sinks, compared Redis's `set=` and `del=` and a webhook's reader with MySQL. It drew DDLs, seeks, changes, imports, kills and pauses of the sinks' runners, and old or empty Redis servers.
In 8 seeds all 975 comparisons agreed, and it caught three planted faults. Its first version once sought back and then forward, which skips changes by design. That seed passed once it sought only back. It had no `transactions=true`, raw keys or tables without a key.
