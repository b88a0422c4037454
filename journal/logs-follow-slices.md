# A slice's log goes with the slice

## The problem

A move or a drain threw a log away. So hand-overs waited up to three minutes for late readers, a former owner kept following its keys for them however slow it was, and whoever was left read every shard's history from the store.
[At full size](at-the-cliff.md), a newcomer's watermark stood for 20 s after one drain. The least that a planned move can cost the store is no read of history at all.

## The design

[delivery.md](../docs/internals/delivery.md#other-pullers-logs) has the rules. All rest on one fact, the *stretch*: for each key, the log has every change above one timestamp and up to another.
The feed knows the first, and the second is what the store has resolved. A later gap always lies above that, so a stretch stays true, and needs no watch. The lender proves it again as it opens each read, so a peer that has restarted or dropped a file only fails.
Checksums find damage, the cluster's id keeps strangers out, and the keys for which a subscription distrusts its own puller's log are distrusted everywhere.

`simulation.TestLogsThatAreLent` is the oracle: real feeds, logs and legs among splits, locks, gaps, restarts, slow lenders and damaged files.

| Option | Outcome |
|---|---|
| Put copied blocks at the front of the log | Not built. Blocks have every slice's changes, in one order of time |
| Append them, as a catch-up | Not built. An heir with a second copy has later changes of the same keys already |
| Read on demand, and copy only from a puller that drains | [Built](reproductions/copy-logs-only-in-a-drain.patch), on `143f1b58`. No disk knows that it has the only copy, and all the copying falls into the drain |
| **Read on demand, and let each new owner copy, into an annex** | The owner has the slice's past, so its disk alone must keep it. The price is a copy for each move that has a late reader |
| Keep the log across a restart | Not built. A drain has handed it over, and after a kill the second copy has it. It would be a stored format |

## What each change gains

`scenarios/late-readers-in-moves.yaml` has three readers a minute behind, a join and two drains. It counts the store's catch-ups from over 20 s back.

| Build | Reads of history |
|---|---|
| Borrowing and annexes, with a prompt reader on every key | 0 |
| The same, where half of the keys have only late readers | 7,028: the new owner registered them from those readers' positions |
| And starts that skip what a peer has | **0** |

[A tenth of `pullers-fail-tables`](scenarios/pullers-fail-tables-tenth.yaml), on seed 80301, ran four builds side by side on eight starved cores. So the reads say more than the times, and none was live within the bound. In the last, legs read about 100 shards. The rest are probably the registrations that follow its partition.

| Build | Reads of history | Catch-ups sent | Live after |
|---|---|---|---|
| `5279afcc` | 24,828 | 940 MB | 205 s |
| Copies only in a drain | 15,996 | 523 MB | 202 s |
| Each new owner copies | 11,258 | 515 MB | 204 s |
| And held pieces read on from a disk that is nearly full | 5,190 | 243 MB | 196 s |

## At full size

Each is one run on a Xeon of 32 cores, with no wrong row. **Other work shared the cores,** at a load of 50 to 200. It left the pullers their CPU, but made them wait for it, and they then hold newcomers back.
The runs of `5279afcc` began at a load of 18 and 99, and their pullers' cores were half idle. So these runs trace causes, and do not compare builds. The scan's limit is 100.8 s, and a catch-up's is 0.

| Scenario, seed | Build | Scan: half, 90%, last | Slots: pages, catch-ups, idle | Pullers' idle cores, of 12 | Catch-up | Live, over the limit | Why it was last |
|---|---|---|---|---|---|---|---|
| `pullers-fail-tables`, 88004 | `5279afcc` | 134, 134, 134 s | 78, 7, 15% | 6.4 | 35 s | 1.68 | 29,000 shards came from the store |
| | Borrowing, annexes and reservations | 140, 141, 141 s | 74, 7, 18% | 3.1 | 26 s | 1.65 | Only a truncated table's 1,000 did. One consumer reads it all |
| 80201 | And starts that skip | 142, 143, 143 s | 74, 7, 19% | 1.3 | 40 s | **1.81, late** | A relief left one puller most keys. Two disks overflowed, and the hottest slice was read again |
| | And reading on at two thirds | 145, 145, 145 s | 72, 8, 20% | 3.7 | 56 s | **1.99, late** | One heir lacked CPU. It gave up its second copies, and got 35 MB/s for the newcomer |
| 80202 | And legs before copies | 144, 145, 145 s | 72, 9, 18% | 3.0 | Over 65 s | **Never** | The same puller had no second copy at the kill. The drain gave it up after 15 s |
| | And a drain that holds nothing back, with reading on at four fifths | 138, 140, 140 s | 75, 8, 17% | 2.1 | 22 s | 1.61 | Legs read only the truncated table from the store |
| 80201 | The same | 138, 140, 140 s | 75, 7, 18% | 4.0 | 25 s | 1.63 | The same |
| `larkspur-zones`, 88005 | `5279afcc` | 131, 131, 131 s | 80, 0, 20% | 5.3 | 17 s | 1.47 | One zone scanned alone for 15 s |
| | Idle zones used after 5 s | 133, 134, 134 s | 78, 0, 22% | 3.0 | 14 s | 1.47 | Two zones each waited for one node, and so did not count as idle |
| 80203 | After 15 s, reading on at two thirds | 150, 150, 150 s | 70, 0, 30% | 2.1 | 15 s | **1.64, late** | One zone had two fifths of the shards. Reading on held its scan up for 10 s |
| | After 5 s, last nodes apart, and at four fifths | 131, 131, 131 s | 80, 0, 20% | 2.9 | 14 s | 1.44 | One node was alone for the last 13 s |
| 80204 | The same | 129, 130, 130 s | 81, 0, 19% | 2.4 | 9 s | 1.38 | Not traced |

The last change has a price: 5.3% and 5.0% of the pages' bytes crossed zones, where the scenario's goal is 5%. Before, 2.5% did.

## What stands in the way of 1.3

- **The catch-up,** 9 to 26 s, in which one consumer reads the whole scan's changes. It would take more parts, or a rolling snapshot.
- **With faults, the scan,** which takes 1.33 times its limit or more before any log matters.
- **With faults, the disks.** About 11 GB are owed by then, and the two pullers that are left have 11.9. Any unevenness loses a slice, unless the consumer has read it into its own disk.
  After a recut an old file has keys of two owners, and each keeps all of it.
- **With zones, the store.** The stand-in sends two thirds of all moved shards to the first node of each zone. Those three end with 21,000 registrations where the others have 16,800, which the limit does not count.

Left to try: drop the smallest reserved slice first, now that [a shard's history is cheap](history-speed.md) and a hot one's is not.

## What we got wrong

| We thought | What happened |
|---|---|
| `larkspur-zones` lost its logs | On `5279afcc` it read no history. Its disks were full, and its scan was slow |
| Only legs read history | So does a new owner's registration, if all readers of those keys are late |
| The gates keep a copy from harming its lender | One with 0.07 cores sent 68 MB in 5 s. So a late lender holds copies back |
| That should hold in a drain too | [It then sent nothing](bugs/late-puller-drained-without-its-log.md) |
| A copy can end exactly where its log begins | Listings round the starts of a second copy's shards, so the two no longer seemed to join, and some were copied twice |
| One annex for each stretch is enough | [Rolling restarts used them up](bugs/restarts-used-up-annexes.md) |
| With the log copied, a held piece need never read ahead | That gave up the stream's own disk, which the former design had used in each drain |
| The product would not grow | About 1,300 lines came, and 200 went with the three rules of [relief](relief-by-rule.md) |

## Checks

The history check has a new extra, `logs`, which drains one puller after another and damages log files.
Of 85 seeds from 80001 to 80187, on the builds of the day, 84 passed. Twelve had `tables` and `behind`, and nine had zones and `slow`. On starved cores seven were not fresh when the check stopped waiting, and one of those was not on `5279afcc` either.
The last 30 ran on the final code:

```
go run ./lab/history/cmd --puller-bin bin/fairfeed --seeds 80158-80187 --parallel 5 --heavy-bytes 30000 \
  --extras logs,r-keys,merges,rolling,edits,takeovers,imports,pessimistic,skips,sharing
```

In seed 80140 a puller that was stopped last, under full load, did not exit. Its drain had ended, and no row was wrong. Reading found no cause, and the check now has such a process write its stacks. A stop [now has a bound](bugs/stop-has-no-bound.md).

[A dropped table's log](bugs/dropped-tables-log-is-not-copied.md) is still left behind, and [a debt of tables that outgrows every disk](bugs/table-debt-is-read-again-for-each-ddl.md) is still read more than once.

## Against the last release

`pullers-fail-tables` ran in turn on `5f0f7990` and `d79ee98f`, each with its own lab, on a quiet EPYC of 32 cores. No row was wrong. The limit is 100.8 s, and the newcomer's bound 180 s from its `create`.

| Seed | Build | Scan | Catch-up | Live, over the limit | History from the store | Lag p99 |
|---|---|---|---|---|---|---|
| 80301 | `5f0f7990` | 135 s | Over 74 s | Never | 14.0 GB | 2.8 s |
| | `d79ee98f`; invalid, as the host withheld 6% | 137 s | 30.5 s | 1.66 | 2.2 GB | 2.7 s |
| 80302 | `5f0f7990` | 137 s | Over 73 s | Never | 13.5 GB | 2.8 s |
| | `d79ee98f` | 138 s | 17.7 s | 1.55 | 2.2 GB | 2.6 s |
| 80303 | `5f0f7990` | 135 s | Over 75 s | Never | 15.8 GB | 2.9 s |
| | `d79ee98f` | 134 s | 19.2 s | 1.52 | 2.2 GB | 2.8 s |

The gain includes [the changes for a lost backlog](lost-backlogs.md), with which one run on a Xeon had been live at 1.68. The goal of 1.3 is out of a log's reach: the scan alone takes 1.35 times its limit, with the slots 15% idle and 7% on catch-ups, and the pullers half idle.

`larkspur-zones` ran likewise, with `0953e880`. No row was wrong.

| Seed | `5f0f7990` | Its history from the store | `0953e880`: live, over the limit | Lag p99 | Pages that crossed zones |
|---|---|---|---|---|---|
| 80311 | Never live | 4.4 GB | 146 s, 1.45 | 1.42 s | 4.65% |
| 80312 | Never live | 8.4 GB | 137 s, 1.36 | 1.35 s | **5.02%** |
| 80313 | Never live | 5.7 GB | 136 s, 1.35 | 1.41 s | 4.74% |

The new build read about 0.8 GB of history. Under `5f0f7990` only 1.5 to 2.1% of the pages crossed zones, so using idle zones has taken nearly all of the goal's 5%. A changed byte still crosses 5.3 times, where the goal is 2.5.
