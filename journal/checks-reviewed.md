# A review of the tests that changed with the redesign

## The problem

Between `c298870` and `42abb27`, 196 files of tests, scenarios and the lab were changed or deleted, mostly by whoever changed the code under them.
A test that is rewritten beside its subject tends to keep what passes and to lose the rest. So each change was read by someone who had not made it, and each dropped assertion was put back and run.

Reading alone would have missed the one real fault. It showed only because the restored tests were run many times.

## What had been softened

| Test | What it had lost | Now |
|---|---|---|
| `fresh_after_faults` | Its extension went to any node at 1.25 times its first share, so to nearly every seed | Only over half of the store. [Three seeds of 21 then fail](lab-checks-among-faults.md#a-second-look) |
| `retry_rate` | Any fault excused any number of repeated reads | Each excuses one |
| The history check's `resume` | A stream could go back after an add with no scan | The product stopped doing so, and the check is exact again |
| The leg tests' reader | That a leg's progress never falls | Restored. It held in 25 runs |
| The two tests of refills and crashes | That any refill had run | Restored, by the reads of the store and the messages in time order |
| A refill that waits for the link | It was written for an established leg, and ran only a newcomer | Both |
| A name that is deleted and created again | It was written for part 0, and tried only part 1 | Both |
| The merge's hostile histories | 40 KiB no longer caused a rewind, and was replaced by 24 KiB | Both. At 40 KiB a rewind is allowed, and not demanded |
| One large shard in every slot | Its bound went from 1.4 to 2 times the floor after a failure | 1.6. The worst of 600 runs was 1.39, and its author had seen 1.5 |
| The rule on imports | All of `front` could import the store and the catalog, when only `admin` had moved there | Only `admin` |
| A webhook's 413, a slow reader's socket, a slice on its way to a puller | Their tests went with neighbouring code, although the behaviour stayed | Each has a test again |
| The editions' simulation | A third of its 128 seeds became sinks | 192 seeds |

## What it found

`TestAConsumerThatKeepsCrashingCatchesUp` failed in 9 runs of 45 where the log lacked one shard, with no change of ours. The repair's first small watermark raced with the other shards' replay from the log.
If it won, the leg noted no debt, and the next stream again spent its life on changes that no watermark covered. A debt is now noted whenever a new stream needs any repair: 120 runs of 120 pass.

## What was as strict as before

| Change | Why it stands |
|---|---|
| `scan_cap` | It is the format's rule, word for word. The copies of the format, the scenarios and the cases are unchanged |
| The campaigns' `drain_s`, from 36 to 120 s | Whoever is fresh 30 s after the faults has drained within the old limit |
| Reasons that blame a path | Each needs the lab's own record of that link or flow being full. Before, the word "node" could confirm one |
| `sustained` in `tikv-rounds.yaml`, and the feed simulation's excuse for a commit without a prewrite | Both are stricter than at `c298870`. The parallel simulation keeps the old excuse |
| A rolling snapshot beside an open transaction | The first version held every shard, since its model had one timestamp, and asked for one page. This holds one shard, and asks for all the others |
| Probation after keys are added | It moved from the stream to each leg that owes rows, and is asserted there |
| Fewer probes of a silent puller; hand-overs that wait for one fresh puller, and not two | A slice has one copy now. The upper bound on probes fell |
| A silent puller's keys count as acknowledged, and not as unknown | That is a true lower bound, and the status names the puller |
| The window for Larkspur's second part | It is as wide, and now centred on the right key |
| The sinks' test of clears, of another destination and of batches that fit | They keep each old step, and add shuffled readers, stock readers and strict receivers |
| A repeated `create` after a change | The old assertion was the fault: it succeeded for keys that were no longer followed |
| An acknowledgement that races a takeover | The hook fires at the write alone, which is the race that the test names |
| The history check's other replaced rules | [Each](checks.md#rules-that-were-replaced) follows a promise that changed, and still compares every copy |

The tests of shedding, of prices in probes, of reopening at gaps, of the sensors of loss and of the upgrade from format 1 went with their mechanisms.

## Promises that the history check had missed

We listed the promises afresh from the rewritten manual. Five could be judged from what clients see, and were not.

| Promise | How it is pressed | A fault planted in real pullers |
|---|---|---|
| A later session's first acknowledgement replaces the position | The `backups` extra | An older one is ignored: `resume`, `replica` and `snapshot` broke, in 2 runs of 2 |
| A new subscription waits for the consumers of a deleted one of its name | `takeovers` deletes and creates | Their leases go on: `takeover` broke, in 2 runs of 2 |
| Another destination gets the rows | The `moves` extra | None |
| JSON streams keep the same promises | The `http` extra | None. It showed that the manual gave the wrong body for a refused stream |
| `replaces_session` | `positions` tries a stale one | None |

## A part that fell back to the last release

In an upgrade (seed 54004), a Kafka part ran on an upgraded process, and then on one that was not yet. That wrote a key's delete with no epoch, after the key's put with one.
The check's reader took a missing epoch for 0, so it kept the deleted row until the key was next written. A reader who applies a partition in order was right. The manual did not say what such a record's epoch is.

No new process can stop an old one from writing, so the cure is a rule for readers: such a record has the first epoch that they have seen. That is sound because nothing may be sought or changed during an upgrade.
The check applies it only in runs that upgrade, so a sink that dropped its epochs would still fail. The record of that run passes under it, and nine earlier upgrades had not met the case.

## What the runs found

About 190 seeds ran on builds before `104a21e`. A quarter of them had longer or closer faults than usual, and those found four of the failures below. Then seeds 70001 to 70100 ran on `104a21e`, and 97 passed. Seeds 72001 to 72100 ran on `bbe58a0`, and 98 passed. Seeds 77001 to 77100 ran on `0ac1e4d`, and 99 passed.

| Seed | What broke | Whose fault | Now |
|---|---|---|---|
| 77017 | A rolling snapshot never sent 20 rows, and went on to a watermark | The product's, since `23655aa`. The rows on both sides came at one timestamp, just after shards had merged. A leg reads around keys whose changes are behind. A page that spanned such keys left out their rows, and still reported its whole range as scanned. A test of one leg on a merged shard shows the same | Since `14ac61f` a snapshot's page claims only the keys that were asked for, as a page of history does |
| 76110 | Three JSON streams ended with a line that had neither `result` nor `error`, as the gateway stopped | The product's. The record lacks the body, but in the code a refusal before the stream began had its `code` at the top | Every refusal of a stream is under `error` (`0ac1e4d`) |
| 76102, 76108 | Snapshots were still waiting for slots when the check's patience ended. No row was wrong | The machine's, we infer. Six runs with 64 MiB and two slots a node shared 12 cores, and a puller had 0.3 of one. Seed 76102 failed on `f82389a` too, and eight seeds were about as slow there as on `b4f4087` | Unchanged |
| 72056 | Subscriptions lost their history under a hold of 24 hours | The product's, since `c298870` at least. The store's own journal of holds showed it. A coordinator was paused after it had checked its term, woke, took its successor's record for its own and wrote over it. The successor had released the old hold, and now released its own | The keeper now steps down if the record that it reads has another term (`ce805a1`). A unit test fails without that, and seeds 74001 to 74036 passed with it |
| 70085 | A PostgreSQL sink retried for ever after an export, a seek, a delete and an import. No row was wrong | The product's. After the seek each part's row held the slowest part's position, and the import made that valid again. Part 0 then offered part 1's | A part resumes only from its own (`bbe58a0`) |
| 50601 | A peek read on through a delete and an import with no `Opened`, under the old epoch | The product's. Only its legs had reconnected, and they found the same id and generation | An import ends those legs (`2364dbe`) |
| 33204 | Two streams lacked a 5 MiB row below their watermarks | The product's. The memory limit refused a repair's page without ending the leg, which went on to a watermark | No message follows a failed one (`f30fc44`) |
| 70084, 70093 | A Kafka `clear` wrote no tombstone for one key, which a reader who ignores notices kept | kfake's. Where a response reaches its byte limit it omits that partition's aborted transactions, so the sink read an aborted delete as committed. Eight needless tombstones in one partition gave it away in 70084; for 70093 we infer it | The check's broker lifts that limit, and a test fails without that. Kafka itself was never tried |
| 50212, and the upgrade 70201 | A Kafka sink moved away between a clear's deletes and its notice | The check's, which wanted the notice. Our first cure covered only the last epoch, but later ones may deliver nothing | Such deletes are allowed until the copy is next whole |
| 50503, 50607 | A move was refused since no process ran sinks. In 50503 etcd had been away for 24 s, and we infer that their leases had lapsed | The check's. The call changed nothing | It repeats the call, as it does for lack of room |
| 50709 | Keys that were not followed reached two sinks | The check's. An add with no scan was made and said `UNAVAILABLE`, and its repeat found the history gone | It asks whether the change was made |
| 72087 | A move was refused: a process was frozen for 6 s in its trial of the new table, and PostgreSQL ended the session | Neither's answer was wrong, and the call changed nothing. The check does not repeat it, and the code does not say that a repeat would help | A process whose try fails is asked once more, within the same 9 s. Taking another's success instead would hide a missing secret or mount |
| 70308, with `-race`, 64 MiB and the full workload | Two flapping consumers had not caught up in time. One was gaining, and no row was wrong | Not shown. The machine had two to five times as many runnable processes as cores | Unchanged. The race runs use half the workload |

Seed 70024 passed, but was fresh only once the writers had stopped. It has two slots a node and 12 s of history, and its streams outlived their history 187 times, as in [the slow seeds](checks.md#the-history-checks-slow-seeds).

## Skips, restores and two old reproductions

This is an independent model's review of the checks that changed after `5c3105f`. No older check or scenario had become looser, and the stand-in was unchanged.
The records of seeds 22010 and 20013 had not been kept, so those two were judged by their reports, the code and the manual.

| Change | Verdict |
|---|---|
| After seed 22010, a restored folder need not list what an outdated import refills | The rule was wrong: a `clear` and all the rows are the remedy that a stop asks for. So were the manual's words on `resume_ts`. But the excuse reached to the highest part's position, and now ends at each part's own |
| After seed 20013, a partial watermark's cause may lie in any epoch that the read can show | Sound, since the cause must have been asked for by then, in that generation. But a repeated change counted for every later generation, and now counts only for its own |
| Even seeds lock 14 MiB | It only adds pressure. It always rolls back, so no such commit is checked. Four of five even seeds with all extras were then not fresh while the writers ran; that the machine's load did it is not shown |
| A restore waits until no process is frozen | Narrower than the manual, which asks only for a pause. No recorded failure led to it, and eight seeds pass without it. Two tests in `files/link_test.go` cover a former owner of a restored folder |
| The reproduction of [the late marker](bugs/late-marker.md) | Wrong: it allows 60 s for the documented wait of a minute. With the successor started before the freeze, and the same limits, it shows the bug on `9d9df55`. Since the fix it held once, and once could not run because placement did not answer, for a reason that was not found |
| The reproduction of [keys that retention hides](bugs/retention-hides-cleared-keys.md) | Wrong for a topic that the sink creates: kfake expires compacted topics too. With that mended it fails on `9d9df55` and holds now. For an existing topic with `cleanup.policy=delete` the bug is real, and rightly listed as open |

Both tightenings have a test that fails without them, and seeds 22010 to 22013 pass with them.
Two rules stay looser than the manual. Any restore excuses a stop, even where the sink could have caught up. And after a seek back, a partial watermark is excused until the last read, and not just until `ahead_ts`.

## The tests that changed with the later fixes

An independent model read every change to an existing test, helper or scenario from `5c3105f` to `ddc2ffd`, outside the history check. Six had lost something. The product passes each as it was put back.

| Test | What it had lost |
|---|---|
| `TestARunningPullerStopsWhenEtcdIsRestored` | Its text was unchanged, but the new testimonies stopped the puller too. It passed with the running puller's check of the Raft log taken out. A case that loses only a position now fails without that check |
| `placement-outage.yaml` | After a failure, `excess_lag` gave way to 7 s of lag at any time. It is judged again, but for the 2 s after each return. It was 0.21 s at most, in one run |
| A marker on its way to a restored place | It looked only after a successor had tidied up, and so no longer showed that a living writer withdraws its marker |
| A return to the etcd that was left | Its successors do not ask that the other cluster raises no alarm, or try a cluster that told no witness |
| Empty shards that are soon merged away | It counted the losses, and no longer compared their ranges |
| A consumer that crashes every three seconds | Its successor allowed a first lease of anything under 5 s. That is now 2.5 s |

| Change | Why it stands |
|---|---|
| The slots' `finishAll` calls `Served` for reads | So does the product after a read that succeeds. A read that fails has its own new test |
| The merge's fake cluster | Its new conditions are off in every older test |
| `holdSnapshot` | It slows a snapshot only after 13 s. The kill must still come in mid-snapshot, and the audit is the same |
| Kafka's reader waits for open transactions | The audit sees more, and nothing promises that a pause leaves none open. The commit that a pause abandoned was fixed, and has its own test |
| `comparePartitioners` | The same keys go to a fresh topic with as many partitions |
| The bucket's reader | It left out the intents for a while, and copies the whole place again |
| The copy of etcd keeps its revisions | One seek must now be noticed, where the tests made ten. Nine tests still fail if a starting puller ignores the Raft log |
| Polls beside a lock have room for three rows, and not two | Twice that is still written, and a second lock was added. The earlier case passes too, once its commit has its lock's start |
| A puller joins despite a damaged layout | The promise changed. All three kinds of damage are still tried |

Four reproductions were judged afresh, and each was wrong as its page says: [the late marker](bugs/late-marker.md), [aborted records](bugs/clear-stuck-behind-aborted-records.md), [retention](bugs/retention-hides-cleared-keys.md) and [a rolling deploy](bugs/batches-applied-twice-after-takeover.md).
Those pages have the corrections. In one run each, they showed the bug on `9d9df55`, held there without their triggers, and held on `ddc2ffd`.

The changes from there to `6f7701a` were read too, and none is softer than its promise. The test of a poll's patience is stricter, since it no longer sets that up by hand. The leg's model allows history up to a pushed timestamp only in the one new test that pushes.
Three follow behaviour that changed: a change with nothing to do stores its time, a damaged marker is retried, and a change is refused if it would clear the keys of a sink with no snapshot.

## A late marker's two dropped cases

`ece0da8` dropped two of three cases from `TestADeadWritersLateMarkerGoesThoughTheChainIsBehind`, as an independent model-run review noticed. They failed only because a successor now fills that number, so the late marker is refused. Both are back, and still demand each change once.

## The tests that changed with the ledger

An independent model read the changes to existing tests, checks and the stand-in from `9638e84` to `db4a7941`. About 100 tests went, mostly with the witnesses and heirs. Those were judged by their names, and seven that seemed to outlive their mechanism were read.
The stand-in had not become kinder. The checks below had, and the product passes each as it is now.

| Check | What it had lost | Now |
|---|---|---|
| The history check's `--extras all` | It gained `etcd`, which stops garbage collection in four seeds of five. So CI's sinks, edits and batches no longer depended on a hold | CI also runs `all,-etcd` |
| The editions' simulation | 128 of its 192 seeds | 192 |
| Both checkers' rule on `Clear` | A first snapshot's could come after rows, and that of a copy's other keys at any time | Only as a stream opens |
| The lab's check of `start_ts` | 0 was excused, for a release that the lab can no longer read | It is required |
| The cap in a rolling restart | Any lapsed lease ended the judging | Only if the test saw the machine stall |
| A later export after a restore, the holds of two restores, a file sink's return, a name that was lost with etcd | Their tests went or lost cases, although the behaviour stayed | Each has a test again |
| A replay of cleared keys | Any early position passed | It must be the start |

| Change | Why it stands |
|---|---|
| Transactions may overlap on a key that was never locked | Only the new pessimistic writer lists such keys, and its changes are checked like any |
| Paused webhooks no longer swap keys | That is refused now, and the refusal is tested |
| Imports replay from the earliest point, and not from each part's | The manual says so. It repeats more, and loses nothing |
| The disk's tests of a hot key use a store that hides its versions | Only then is the disk used. The other way has tests of its own |
| `retry_rate` of 5 where a zone is lost | Every other scenario has that bound |
| The history check holds its ballast longer, and more often | It only adds pressure |

The history check gave a `--copy` to every subscription that had parts or changes, and its batches never set `Positions`. [Both have been tightened](#what-was-tightened). The model accepts the refusal of a seek that would send old rows, without asking whether it would.

Eight reproductions expected what has changed, or were wrong before. Each holds with the change below, in one run. None was played again on a build that has its bug.

| Reproduction | Why it failed | Its change |
|---|---|---|
| [A change while an owner is lost](bugs/change-while-owner-is-lost.md), and [batches after a change of parts](bugs/batches-applied-twice-after-change-of-parts.md) | `change` no longer scans for a subscription that began with no snapshot | `--snapshot`, which asks for what the default did |
| [Nodes that compress](bugs/snapshot-stuck-on-compressing-nodes.md) | It counted the first `clear` and `reassigned` of `--watermarks` as rows | It counts `snapshot` lines |
| [A move with `pg_dump`](bugs/pg-dump-move-fails.md) | The progress is in other tables | `-t 'orders_ff_*'`, as in the manual |
| [An import said to be current](bugs/current-import-loses-evidence.md) | The import refills, and it looked before the end | A table with no watermark must become whole |
| [An earlier release's export](bugs/older-export-drops-sink-identity.md) | Its import is refused | It follows the refusal's remedy, and checks the new topic as it did the old |
| [A rolling deploy](bugs/batches-applied-twice-after-takeover.md), and [retention](bugs/retention-hides-cleared-keys.md) | As their pages say | The lines on those pages |

## The checks that changed after a failure

An independent model read these changes, up to `0b6c6583`, against the manual. Three verdicts rest on a record with a planted fault, and the others on reading. Those in bold are kinder than the promise, and were not tightened in this review.

| Change | Verdict |
|---|---|
| A second import refills | Stricter. A planted record with no refill fails |
| An outdated export that takes only changes replays | The old rule was wrong. But **the replay is allowed, and not demanded**: a planted import that ignores a seek back passes |
| A refill after a loss of etcd | No rows were owed if the export had no snapshot, even if it was given one since, so a planted clear with no rows passed. That has since been tightened, and the planted record is a test. The 51 seeds with a loss of etcd were played before |
| `FAILED_PRECONDITION` around that loss | Sound, since only streams of generations from before the recovery are excused. But **nothing says which subscriptions must be held, or must go on with no refill** |
| The clears of `--copy own`, and of strays | Sound. Copies are still compared, and a clear of strays may touch no followed key |
| A Kafka clear that is cut short | The old rule was wrong. But **the excuse covers every earlier epoch,** even one that became whole. Copies are still compared at each watermark |
| Upgrades leave out `pessimistic` | `9638e84` has [that bug](bugs/stale-previous-value.md). But **only its previous values needed an excuse** |
| The case of a delivery with no epoch went | Stricter. Its excuse went too, and `9638e84` writes epochs |
| Ballast is held longer | It adds pressure, under the same assertions |
| The model's `wasRefilled`, its etcd, and streams that are cut off | Sound. Its ordinary steps already let no such stream read |
| The model's "restart the pullers" | **It restarts every cluster,** so a refusal that sends the operator to the wrong one passes |
| The model's 192 seeds became 64 | They are 192 again, and `make test-faults` plays 400 |
| A rolling snapshot owes no rows of a table that is truncated before its first watermark | Sound. Its changes and the schema change are still owed, and so are an exact snapshot's rows |
| Ranges that DDL brings or takes are skipped | For the store's lag that is stricter, since less is subtracted. But **`task_wait` misses their first pages, and their waits that never end** |
| The window before members are known, and `standbys.txt` | They follow the manual's new rules for standbys, and are as exact |
| The client's displaced stream and gateway stream | Sound. The lease must still be held and then released, and the puller that stops is now the one that serves |

## What was tightened

| Check | Now | Shown by |
|---|---|---|
| `--copy` | Half of those subscriptions leave it unsaid, until a refusal asks. A refusal is allowed only with several parts, and after some change | Runs |
| `Positions` | Batches change parts with no scan. A change that a former part stored must not come again, and no other may be left out | Planted records |
| Upgrades | They keep `pessimistic`. Only an unlocked key's previous value is excused, if its transaction began before the upgrade ended, and only as a value that it had since that start | Planted records, and two upgrades |
| An outdated export that takes only changes | It must replay, unless PD's etcd was lost too. Every row may come in place of that only if the history is gone | A planted record |
| A loss of etcd that spares PD's | A subscription that changed since the backup must be held. A consumer's whose state is current must not be refilled. **Where PD's was lost too, only the copies judge** | Runs |
| A Kafka clear that is cut short | It is excused only if some part has no later watermark in that epoch | Reading |
| `task_wait` | It counts the first pages and the open waits of ranges that a DDL brings or takes, while those are in use | Unit tests |

A second model read the rules for replays and Kafka, and found two gaps in the first. They are closed above.

## The checks that changed with the roll call and the sinks of tables

An independent model read each change of an existing test since `b618f9d6` that removed or altered a line. All verdicts rest on reading.

| Change | Verdict |
|---|---|
| The model's two expected failures, its exclusions for PD's restore, the wait before a clone, the unprompted `--claim` and the restart of every cluster went | Stricter |
| After PD's restore, the model lets no time pass until every puller runs | That is the manual's limit. But **no seed has a puller that stays away for under 75 s,** which the manual covers |
| The model's pullers no longer watch and beat in real time | Seeds now repeat. But **races between those and a call are played only with `-real-time`,** which `make test-faults` does not give |
| The model waits 10 minutes for a call, not 2, and its calls to etcd never time out | Sound. A call that never returns still fails |
| A webhook's `clear_own` no longer raises a key's version in the model | It follows the manual, and lets more late rows into the copy, not fewer |
| A move between clusters demands the replay of `a/2` only if the first consumer never printed it | Sound, since that consumer may have acknowledged it. `a/3` has the old demand, and must not reach the first consumer |
| Four expected failures became tests or were replaced, and the catalog's tests use a topic for their webhook | Stricter. The rule for URLs has tests of its own |
| Schemes and protocols that served as unknown ones now exist, and others stand in | As strict |
| `sink` may import `tidb`, and `gateway` may import `pipeline` | Both lie below them |
| PostgreSQL's replica skips a column that is added as `AUTO_INCREMENT PRIMARY KEY` | Sound, since TiDB refuses that |
| The tests of held changes and of Kafka's tally moved with their code. Others follow new signatures | As strict |
| `retry_rate` is 2 again where a zone is lost. Sinks' tests also run `verify`. JSON is compared for rows and transactions too | Stricter |
| A receiver of tables passed over old rows that did not fit | That was kinder, and has been taken out again |
| A replica's crash test counts the DDLs that succeeded, and not the tries | Sound. None may run twice, and the copy shows one that never ran |
| A replica that stops again for the expected reason is not taken to have stopped anew | Sound, since it must still reach its watermark |
| A replica's seek back, and a table's seek forward, pause the sink first | The demands are the same, but **those cases no longer seek a running sink** |
| The test of pages that come seldom fills the queue with starts, since pages now give way to many recoveries | The same assertion, but **no longer beside recoveries** |
| The test of sizing has values of 200 bytes, since packing halved the link's load | As strict |
| A transaction that spans events has 600 wide rows, and not 40,000 | As strict. It now asserts that it was divided |
| Longer time-outs of commands, a note on standard error that is ignored, a first read of each test etcd, and a first `Send` on a feed | They change no demand |

## Four places where the history check became kinder

Each followed [failed seeds](history-runs.md#with-tables-and-a-loss-of-etcd). An independent model read them against the manual and the code, and did not play those seeds again.

| Change | Was the check wrong? | Was it then as strict as the promise? |
|---|---|---|
| A part may resume at a late acknowledgement that a restored etcd took (`9e5a40d7`) | Yes. A stream starts at the acknowledged position, and the consumer had made that one durable | For copies it is: the bound rises only to a position that the part's consumer tried to acknowledge. **For fencing it is not.** It admits any session that began before the backup, even one that was already replaced. The record cannot tell a refused acknowledgement from an unanswered one. And the excuse holds for a blank etcd too |
| After a restore, the operator claims a subscription whose seek asks for that (`a9202f81`) | **No.** The manual said that a seek with a snapshot would do. It was the manual that changed (`9ff0abdc`). That is fair: no release had that promise, and the refusal loses nothing and names the remedy | Nearly. The manual asks for a claim only if the subscription is held. The check accepts the refusal from any recovered one in a run whose holds lapse, even one that had gone on. Seed 9159 was not played again |
| A new copy of tables that inherits a position may lack older rows (`31100296`) | Yes. The check gave an empty copy another's position, and a stream owes only what follows that | Nearly. All parts' copies share the highest bound, but each stream must still bring every change after its own start. As before, such a copy may also lack older rows that a refill owed it |
| Go clients and the gateway are restarted if etcd was lost while any puller's disk was empty (`f959029e`) | Yes. [The manual](../docs/internals/cluster.md#who-is-who) asks for that if the first puller's was | Nearly. If a puller with its disk came first, the lineage stays and clients must go on by themselves, which those runs no longer show. Comparing the lineage before and after would be exact |

All four have since been tightened:

| Excuse | It now needs | Shown by |
|---|---|---|
| A late acknowledgement | An etcd that was restored, a session from before its backup that nobody had replaced by the loss, and no refusal. The Go client's refusals still cannot be known, since it may have tried before | Planted records |
| A claim at a seek | That the subscription was last seen failed, with no new epoch | Runs |
| A copy of tables lacks older rows | That part's own position, and no refill by an import or a recovery. Parts share a bound only where keys may have moved between them | A planted record |
| Clients are restarted | That the lineage in etcd did change, and some disk was empty | Runs |

The first had hidden a fault of the product: [a restored catalog took acknowledgements](bugs/restored-catalog-takes-late-acks.md) while it waited for its new epoch. So the check had been right after all.

The stand-in's search for a pessimistic commit's long value (`86005629`) excuses nothing. It still answers only for the exact start timestamp.

## The cheaper lab, shared scans and frames

An independent model read the changes to the lab, the scenarios and the existing tests from `e179ac29` to `7e181277`.

**The stand-in and the checker are as strict.** The transcript's digests also hold on the store of `e179ac29`. The checker finds any flipped bit in raw values of up to 700 bytes, and a keys-only stream must have no value.
The transcript has tables and moves, but no clients' writes, planted faults, full quota, gRPC or placement, and it frees each buffer at once.
So a trial added the first three, and kept each feed's last 50 buffers. None was overwritten, and old and new agreed in 44 of 45 digests. In the other, two shards changed places within one message, which fits [the new order of ties](lab-cost.md#the-same-messages).

The history check's four excuses are narrower, by reading. `teams-backfill.yaml` gained a goal. The following are kinder, and all but the last have since been restored. The first needed a fix, the second still lacks its Go consumer, and the third now allows the reader its own 5 ms.

| Check | How it is kinder | What would restore it |
|---|---|---|
| `TestAReaderThatWasEndedOnceDoesNotWaitWithTheSlowOnes` | It starts after 25 s, not 5, and its crowd has no earned patience. **With either put back it fails:** the first row takes 5 s, against a bound of 1. Beside that crowd a reader that was never ended takes 1 ms | Both, and a fix for what is left of [the bug](bugs/one-pause-starves-fast-consumer.md) |
| A reader that comes back is given time | The test now calls `recognize` itself. With the server's call removed the package passes, where the old test failed. No test there plays a Go consumer's return | The test over real gRPC, and the slow link's case of `TestAGoConsumerEarnsPatienceOnlyForItsLink` |
| `TestSlowReadersHoldUpNoQuickOne` | Its bound is 2 s, and was 1. Only a new case needs more, with 1.005 s. Like the old test it lets the crowd settle: without that, a row of 2 MB can wait for one slow turn, here 10 s | 1 s for the other cases |
| The campaign's `lake` and `risk` | They were new, and shrank twice after seeds missed the 30 s. The older load and bounds remain | The ranges of `390e857e`, with the misses counted under [the open bug](bugs/slow-recovery-after-random-faults.md) |
| The new goals in `scenarios/sharing` | 62, 75 and 87 s became 96, and 65 and 95 s became 120. In `uneven.yaml` the urgent snapshot lost its ratio of 1.3, and is due no sooner than the others | The goals from before `2b254078`, reported as missed |
| `TestAChangeCostsLittleBesideItsValue` | It excuses 50 bytes for each further frame. Without that, 1,000 snapshot rows take 4,060 bytes against 4,000 | Counting those bytes |

Seconds until fresh in two of the campaign's hard seeds, one run each, two at a time on three cores:

| Build | Campaign | Seed 31 | Seed 35 |
|---|---|---|---|
| `e179ac29` | Its own | **30.6** | 29.99 |
| `7fe4051a` | That of `e179ac29` | 27.0 | **31.7** |
| `7fe4051a` | With the middle sizes, of `63419df9` | **35.5** | **31.7** |
| `7fe4051a` | Its own | 29.2 | 27.8 |

[The wait for memory](bugs/stream-waited-for-memory.md) was closed because its code was replaced. Its cause was never found, so no test shows that it is gone.

## Since `f4bab5e9`

An independent model-run review read every altered line of the tests and the lab, up to `b63616ac`. It planted no faults.

| Change | Verdict | Since then |
|---|---|---|
| The merge's fake leg; the history check's excuses for an unmade table, a peek after an undone seek and a cached `describe` | Right, and narrow | |
| Tests of a refused update's delete, Debezium's decimals, generated columns, renamed tables and the record of splits | Right: they asserted bugs | |
| The tests of `consume`, and of exports' new fields | As strict | |
| The refusal of an earlier command's export was deleted with its test | Kinder, and a regression: values got out | Both are back |
| A labelled import's order was swapped; a rename did not assert that its column stays out; an `ENUM` key's `DELETE` was dropped | Kinder | Each is played again |
| The replicas' suite opens a sink again after a deadlock, up to five times | Kinder | The deadlock is fixed, and the retry is gone |
| The import tests wait for each puller's first look at the tables | **Kinder:** in those, no import begins before it | [See below](#the-checks-that-were-restored) |
| [The history check](bugs/history-check-gives-no-verdict.md) ends its faults at the deadline for the loss of etcd, and waits two minutes more | **Kinder in time,** where it hung or gave no verdict. No check of data changed | [See below](#the-checks-that-were-restored) |
| It creates subscriptions only once its databases exist | **A little kinder** | [See below](#the-checks-that-were-restored) |
| The tests of a rolling upgrade from `9638e84` went with its code | Kinder, and in the changelog | [See below](#the-checks-that-were-restored) |

It also found these statements of the manual narrower than before. All stand.

- An import that is retried after over a day counts as one into a table that had rows.
- There are limits on regular expressions, and of about 100,000 narrowed tables.
- After a table's key changes, its records go to every partition for good.
- Noted by its author: after a change of parts, `Batches` repeats the changes that follow a replayed DDL.
- A replica needs `fsync` and certain encodings, and its sink may drop a foreign key.

## Since `b63616ac`

Another independent model-run review read every altered line of the tests and the lab, up to `ecc73952`. The stand-in, the scenarios and the history check's judges were unchanged.
Nobody else has read the review's own changes, which are in the last column.

| Change | Verdict | Since then |
|---|---|---|
| The narrowed copies among random DDLs got `--where 'shop.*: TRUE'` | **Kinder.** See the planted faults below | A second subscription lacks that rule. It must hold back each new look-alike, and no table that never looked alike. A look-alike is not judged there after a rename |
| The random operators repeat a request that is `UNAVAILABLE` | **Kinder:** a needless refusal that passes no longer shows. The copies are judged as before | Unchanged, since a busy machine does time out |
| They excuse `NOT_FOUND` from a delete | Kinder | Only from a repeated one |
| A change after a rescan stands in for the row's scan; an operator with no snapshot follows one refusal's remedy | As strict for the older tests, which write nothing after a rescan and all have snapshots | |
| Two tests of a hot key's pages on disk went with their code | Their successors lacked the bound on short reads | It is back, as one short read. That is a quarter of these smaller versions, where the old bound was a tenth |
| The test of a large Parquet file weighs its footer, and no longer its last row group | Kinder | The row group has an expected failure of its own |
| A copy that a release wrongly recorded as whole is now older than its catalog | Narrower. That no release makes the old state in place is its author's finding | The imported form is an expected failure |
| A peer may call `Subscribe` | Right, since narrowed sinks need it. A new test demands that it is refused where there is no sink | A slip in the same edit failed the server's tests of tokens, and is mended |
| Shadow tables are held back and not narrowed; a restarting exact snapshot fires an alert; an import's record lasts from its last run; a topic's heir must know its predecessor | Right: the old expectations were the bugs | |
| The marker test spreads its 15 DDLs over nine kinds, and not six | Each comes less often, but none is missed, and it has an excluded table | |
| The replicas' suite no longer retries deadlocks; expected failures became tests; an `ENUM` key's `DELETE`, a label's order and a restart in a roll call were added | Stricter. The new cases of widening allow four or eight attempts | |
| Panics are contained | As strict in tests, the history check and `make test-faults`, which all crash at one. **A scenario that is run by hand needs `GOTRACEBACK=crash`** | Unchanged |
| `Flaw` in place of `Report`, InnoDB's doublewrite buffer, the fake cluster's layouts, stubs, signatures and further logs | They change no demand | |

Faults planted in `internal/tidb/view`, with the test's own seed:

| Fault | The test at `b63616ac` | With `TRUE` | Now |
|---|---|---|---|
| No table is taken for a copy | Fails | **Passes** | Fails |
| Every table looks like every other | Fails | **Passes** | Fails |
| An exchanged partition brings no rules | Fails | Fails | Not run |
| `TRUE` frees no table | Does not apply | Fails | Not run |
| A new id loses the table's former names | Passes | Passes | Not run. `TestRulesOutlastDDLsWhoseHistoryIsGone` fails |

The tests that were added since `f4bab5e9` were also read for ways to fail by chance, and most were repeated. Two failed so:

- `TestADefinitionWeighsAboutWhatItTakes`, in 1 run of 15, saw 5 MB too much freed, which we take for an earlier test's garbage. It now takes the least of three readings, within the same bounds.
- In 1 run of 5, MariaDB's emptied table kept its watermark for a commit. We infer that the sink's look at it ran out of its 20 ms. That was [the product's bug](bugs/busy-replica-hides-emptied-table.md). The test was made kinder at first, and is as it was again.

Two older tests slept where they now wait for a state.

Tests on the shared lab of `test` cannot be repeated with `-count`, since their names stay taken. Run the package again instead.

## The checks that were restored

One showed a fault of the product. [A later review](#since-f3b870c3) read them.

| Check | Now | What is still not as it was |
|---|---|---|
| A replica's seek back, and a table's seek forward | The sink runs. For a seek forward a lock on its progress holds it, or it might pass that time and skip nothing | |
| Pages that come seldom | Beside starts, beside 199 recoveries, and beside 1,000 | Beside 1,000 the page is overdue, since [the rule for failovers](../docs/internals/scheduler.md) has others wait |
| The model's absent pullers | A test of its own keeps them away for up to 74 s after PD's etcd is replaced. 100 seeds passed. With the roll call cut to 20 s, seed 17 failed and 87 others passed | |
| The model's races in real time | A test of its own, in place of the flag. 100 seeds passed. `make test` plays 4 seeds of each, and `make test-faults` 100 | |
| A loss of PD's etcd in the history check | A subscription with a snapshot must be refilled, a current one must not be held, and a changed one must be | The last is not asked if pullers' disks were lost too, and none in the seeds whose holds lapse |
| A Go consumer's return on a slow link | It must get its row in five tries, beside its own legs and beside others'. **Beside quick readers it failed** | [Partly fixed](bugs/slow-link-starves-beside-quick-readers.md) |
| Imports before the first look at the tables | The tests no longer wait for that look, and in a new one the import is certain to come first | Three cases wait, since they demand that a table is spared its scan, which is promised only after the look |
| The history check's deadline for the loss of etcd | A run that misses it fails again. Its record is still judged | |
| Its creates before the databases exist | They race again. One with a `!` rule is repeated if it is refused that early | |
| The rolling upgrade from `9638e84` | That release's catalog, with the field that it adds, must take the newer kinds of subscription in a format that it refuses | **Their refusal beside a running puller of that release is not tested.** Its code is gone, since rolling upgrades start from `f4bab5e9` |

## Since `ecc73952`

A model that had written none of them read the changes up to `f3b870c3`.

| Change | Verdict | Now |
|---|---|---|
| The model of narrowed copies judged no column of a table that entered under a vacated name | **Kinder, and it hid [a bug](bugs/recovered-table-loses-columns.md)** that seeds 8, 9 and 11 had found | It excuses only a column that may be a withheld one, and judges its values if it comes |
| Its seed 14 failed | The product is right. A table lost a withheld column and gained another outside the rules, as a `CHANGE` would. In seed 5 a table came in under such a one's name | The manual and the model have both rules |
| It allows a hold for looking like a departed table | Kinder, as the manual now is. It does not demand that hold, but `view`'s tests do | The excuse ends when that table returns |
| Two row groups for 32 large rows became a bound on the footer | The old demand contradicted the bound on memory. But groups of one row passed | A group has at least four such rows |
| Tests name their look-alikes | The same assertions, for a new refusal that has its own tests | The lost topic's remedy is the bare removal again |
| A home opens its streams before it stops | **Narrower.** The old test fails now, since a member that never connected keeps its share | The old case is back, but the home must leave the members. That is the fix's cost while etcd is down |
| A share returns when its member leaves; an excluded table is swapped in by one statement | As exact as before, for changed promises | |
| The copy by name lost its seek with a snapshot | Narrower | It is back |
| An earlier export of a subscription that never left its catalog is trusted | Narrower than its expected failure. It rests on its author's finding, which was not checked | Unchanged |
| The history check gives a listed column with no added value NULL | Right by the manual. A missing value still fails | |
| It excuses refills after an unnamed import, and keys that a seek skipped | Only with the new extra `behind` | |
| The marker test, the emptied replica, pushed locks, long trails, restarts before a lock, the list of known issues and the restored checks | As strict or stricter | |

| Planted fault | Caught by |
|---|---|
| The recovered table's bug | Seed 11 with the present model. **The kinder one passed** |
| Every table looks like every other | The model's own seed |
| No departed table is an original | `view.TestWhichTablesAreHeldBack` |
| Age tells no namesake | **Neither `view`'s tests nor the model's own seed.** Now `TestWhichColumnsATableHasWhenItComesBack` |
| Row groups of 1 MiB; of 16 MiB; bounds of 8 MiB | The restored test alone; the test of groups; that of the footer |

The new tests of processes and timing were read for ways to fail by chance. One committed a transaction at a timestamp from before its lock, which a watermark may have passed. It now takes one afterwards.

## Since `f3b870c3`

A model that had written none of them read each change to an existing test, to the lab and to the scenarios, up to `1387661c`. The stand-in and the history check's judges were unchanged. It planted no faults, and nobody has read its own tests.

| Change | Verdict | Now |
|---|---|---|
| The test of inherited rows narrows one table, and no longer all | Narrower, though it now compares rows and not their number | Both are played |
| Expected failures of emptied and restored replicas, inherited rows, lost shards and two seeks became tests | Stricter. What is left of each has an expected failure of its own | |
| The replicas' suite keeps what its sink reserves | Stricter: a crash must not pass for a restore | |
| The deletes of rows whose key is withheld became a stop | The promise changed, since such a delete would send the key. The test follows the remedy, and still finds no withheld value | |
| A stub of lost history answers the request for skipped changes with none | Right. That request has its own test | |
| A dropped table's id is owed at a seek | Right: the old expectation was the bug | |
| The random operators of copies by name neither change parts nor import without a position | A new test, beside the old one's unchanged workload. [Both leave such a copy wrong](bugs/copy-by-name-resumes-behind-itself.md), which has an expected failure | |
| The history check retires a batched consumer once it has its session | As strict. No judge or deadline changed, and seeks and takeovers now also strike before the first batch. Faults no longer last longer while that batch is late | |
| The history check judges a record whose loss of etcd failed | Stricter. That still fails the run | |
| A replica's dropped table after a restore is an expected failure again, and a second case went | Right, since that fix was undone. The bug is listed | |
| The test of copies by name gives a name's successor no partitions | **Narrower,** for its newest matching, which could not tell them apart. The former workload passed 30 runs of the review's, so its failure was not reproduced | Unchanged, since no other cure could be shown to work. The random operators still have partitions |
| An exchange through a staging table now stops its stream, where a test had it go on under inherited rules | **Narrower,** as the manual now is. The old way could narrow a table that was whole. The test demands the stop and its remedy | |
| A younger table after a restore and a seek stops its replica, where a test had it made anew | **Narrower,** since moving it could take a user's table. The known issues say so | |
| The model of streams that must agree has other histories, and lost its rare seeds 5479 and 7585 | It demands more. With the new histories those numbers show nothing, and its author chose four others. That they show the same causes was not checked | |
| The scenario of the merged stream has one core, and a wall limit of 150 s in place of 88 | Harsher, so that it shows its bug. Its bounds on lag are unchanged, and no test runs it | |
| A lost topic's look-alike is added first; the loss of shards, a home's end and the operators moved into helpers; stubs and signatures | They change no demand | |

It also read what nobody else had:

| What | Verdict |
|---|---|
| [The checks that were restored](#the-checks-that-were-restored) | Each is as the table says, and none is kinder than what it replaced. The history check's repeated create excuses only `INVALID_ARGUMENT`, with a `!` rule, before the databases exist |
| The excuse for seed 14 | **It stands, and is narrow.** It excused no column in the default seed, one in seed 14 and three in seed 5. The model works out the doubt by itself, and judges such a column's values if it comes. It demands neither that the column stays out nor that `describe` names it. The first is left to `view`'s tests. The promise is narrower than at `f4bab5e9`: a column that is no secret can stay out until it is listed |
| An independent checker of upgrades, outside this repository, counts a Kafka row once if several partitions have it with the same key and values | **Needed, but kinder than it need be.** The old rule failed what the manual allows after a key is replaced. The new one applies to every table, so it misses a key that moves to another partition and leaves its row behind, until that row changes. It should allow one partition, or all of them after a change of key. `kafka.TestEveryPartitionEndsWithARowsLastValuesWhateverItsKeys` demands just that |

The new tests were read for ways to fail by chance, and none was found. Most of those of processes and servers were repeated 3 to 12 times, and many others 10 to 40 times, on busy cores. None failed.

A later independent model-run test read the changes up to `56489ee8`. The test of a restore's rename is stricter. A new test file had replaced one of the same name, and so **deleted the test of raw keys' `left_out` notices**; that is back unchanged. No other test of `1ed88b17` had gone by `0e1cdafc`.
The tests of the last few commits were read only by their authors.

### Promises

The manual was compared with that of `f4bab5e9`. [Each contradiction](contradictions.md) is settled or listed.
Three promises had become weaker with no known issue. That on [skipped rows in tables' topics](bugs/table-topics-hide-skipped-rows.md) is now kept. [A replaced key's partitions](bugs/replaced-key-repeats-rows-in-partitions.md) and [MariaDB's virtual columns](bugs/mariadb-lacks-virtual-columns.md) are now listed.
These are narrower too, as the price of a fix, and the manual states each:

- A table that looks like a withheld one is held back, and a table that comes back may have its new columns left out.
- An exchange that may bring withheld rows by way of a third table stops the stream.
- TiDB's definitions must fit half of a puller's memory.
- A Kafka key that could merge two rows is refused, and so is a replica's.
- A replica's index that could be too long is cut short and not unique, and its DDLs wait for readers of the watermark.
- A running sink's folder must be backed up with its markers first.

## The store and the lab since `ef3b092d`

An independent model review read the changes to the stand-in's feed, reads and faults, the older scenarios, the checker, the judge, the history check, and the expectations of the tests of `tikv`, `capture` and `schedule`, up to `3c2b502a`.
It only skimmed the workload's generator and the consumers, and did not read the new scenarios of extremes and slow machines, or followers' reads. **It found one check kinder, and one a little so.**

| Change | Verdict |
|---|---|
| In an upgrade, the history check keeps every renamed table within its rules | **Kinder.** No run now renames a table into or out of the rules beside a subscription of the last release. Such a subscription stops and asks, and no history checks that stop. Other runs rename freely, with `RENAMES_DROP` |
| A path that lost any packet counts as full, and limits on flows or CPU excuse retries | Only the new events are excused. But one lost packet confirms any claim about that path, so `lossy-puller.yaml` cannot catch a false one |
| The digests of the node's transcript changed | Each shard's steps now come in time order. The journal says that [the new digests came from the old code](lab-tape.md) with that order, which was not repeated. Counts moved by 0.1% at most |
| The calendar's test is gone | It went with the calendar, and the tape has its own |
| A slow reader's messages are kept as outlines | The quota counts their full size, and a message that comes out at another size panics |
| The ledger undoes changes by the truth and a list of jumps | As strict: a skipped change stays owed after a rewind |
| A list of tables may come in any order, and must give added columns' values | Stricter. The old one sorted both lists, and a table listed twice is still caught |
| A run whose own cores were full, or withheld, is invalid | Stricter: it turns no failure into a pass |
| Test servers allow any number of pings | As TiKV does |
| The stand-in delays acknowledgements, fails sends, resets after 3 s and rolls back in silence | Harsher. It holds only the acknowledgements of empty settings, which the C core's own tests make up for. The reproductions that start it from JSON leave the first three off |
| `larkspur-tables.yaml` | It has only gained goals |
| The test of a silent node waits for paced registrations, and the backlog's tests name a share | They demand as much |

| Replaced reproduction | With the pullers of `ef3b092d` | Now |
|---|---|---|
| `quiet-node-seems-lost` | 0 of 20 rows in 61 s | 20 in 5 s. In an earlier run one of the stand-in's nodes was unknown to its placement throughout, which was not traced |
| `silent-rollback-freezes-watermark` | A lag of 61 s | At most 1 s with two and three pullers, and with one and three after a dead client |
| `debezium-delete-breaks-its-schema` | Not run. It only adds `readers=events`, and keeps its expectation | Not run |

The first three seeds of the campaign passed on these defaults, and so did the history check's seed 4, and seed 3 with all extras but tables.
That last was still not fresh 111 s after its last fault, on four cores that many other runs shared.

## Kafka and replicas since `ef3b092d`

An independent model review read the changed expectations in `internal/sink`, `test/sinks`, `test/replicas`, `test/postgres` and the sinks' tests in `test/tables`, up to `312759e1`.
It read the three deleted files of inherited rows mostly by their cases' names, and did not read the new tests of the audit, of swaps and of killed brokers. **It found no check of a copy's rows kinder, three other checks a little so, and a few cases gone.**

| Change | Verdict |
|---|---|
| A clear that a new process repeats | **A little kinder.** The new process now gets the former's data directory, and its glance at the first record is not counted. A part that moves to another machine still reads the topic from its start, and no test says so |
| A repair of a stopped sink waits for `resume_ts`, and not for a watermark | **A little kinder.** Only PostgreSQL's trigger needs that, but MySQL and MariaDB get it too. The rows are still compared |
| A failure of one real broker is a pause | **A little kinder** than kfake's, which also injected errors. The test of conformance keeps those, and adds three real brokers with a kill |
| The tests of inherited rows are deleted | They went with their code. Their DDLs, seeks, removals, moves and crash are carried over, under an oracle that also runs each printed remedy. An import between a seek and a truncation, and a condition that stops suiting its table, had been lost; they are restored, and pass. **Not carried over:** a table that is removed before its topic exists or whose topic is forbidden |
| Three requests that clear nothing are gone from the test of retention | A topic for copies now refuses them anyway. They were not kept with `readers=events` |
| The SQL corpus and the random statements have `replaced-key=broadcast` | That is the behaviour which they had. So only fixed cases try the default, which stops |
| Most sinks have `--renames=drop`, and a swap under rules has its tools' names | As the new rules require. A new case has the default's stop and its remedy at a replica |
| Replicas in `test/tables` have `audit=false` unless they ask | Stricter than the default, since the audit would mend a wrong copy. With it on, any mended row fails the test |
| A rival takes a table only once its owner is deleted, and remedies rename where they dropped | Stricter |
| Tombstones stay 90 days, not 100 years, and a tally's keys come in any order | The first is the new default. The order served only the deleted listing |
| The expected failures of a slow delete, a dropped table, MariaDB's columns and a replaced key | Each now demands the fix, `incomplete` or the stop. That of a restored PD moved to the catalog's tests |

On a running cluster, with PostgreSQL, MySQL and a real broker, the same tester found [one bug](bugs/moved-rows-repeat-for-events.md) and [one lead](leads.md#postgresql-and-files).

## Restores and takeovers since `ef3b092d`

An independent model review read these changes of expectation. It planted no faults.

| Change | Verdict | Now |
|---|---|---|
| The expected failures of an undone rename and of a takeover before an import became assertions | Stricter | |
| Those of raw keys and of a copy by name became a refusal and a flag | The promise changed. The remedies are tested | |
| That of an older command's export became a plain client's success | That command is no longer supported | |
| The test of a forgotten collection moved to the catalog | Wider, but it has no processes, and always beats after the hold has moved | [That hides a remainder](bugs/restored-pd-lowers-safepoint.md) |
| The tests of `Moved` became a property test | Wider, but it lost records with no marks, and an id's being new just once | Both are back |
| The test of a forgotten takeover deletes the ledger's record | Right, but it shows a wrong answer that had left the README | Listed again, with an expected failure |
| The swap test's several parts check only the copy by id | Right, since a copy by name is refused those | |
| Its cases of one part set `--copy-by-name` | **Kinder** to the copy by id, which now gets its rows again | Unchanged. They should be played both ways |
| Tests of raw keys pass `--sql-keys-only` | As strict: streams are the same with it | |

## Since `db71d80d`

Each was read by someone who had not written it.

| Change | Verdict |
|---|---|
| A session from before an import gets `UNAVAILABLE` for a late `Ack`, in place of "subscribe again" (`9ff76213`) | Stricter: the old answer displaced the successor. The hold's test went from one case to six |
| The model of withholding draws `--new-tables '*.*'` (`590c05c3`) | It grants that only to followed tables, and keeps every older draw |
| Readers of events count their records (`73216e8e`) | Stricter. An expected failure became a plain one |
| The patience with a crowded puller lost its test (`002fd261`) | The rule is gone. A stuttering puller is now allowed four legs, where it had seven |
| An heir starts at the fresh reader when most have stalled (`4b2e1960`) | A new rule. The old expectation stays, for when all have |
| The stand-in lists hot shards | **Kinder than PD,** whose rates are minutes old. It matters only to a `create` just after a hot range has moved |
| The transcript of a node with tables has new digests (`4a59f096`) | The diffs are new rows, which renumber the others. The raw digests did not move. Not reviewed by another |

### Can the history check see a row that goes ahead wrongly?

A puller was built that ignores whom a write of a definition concerns. One seed of 20 s with `--extras tables` broke `schemas` in seven streams, although each was rewound afterwards.
For that the history check's DDLs had to become TiDB's: a version raised in a transaction of its own, a diff, steps that fail and leave none, and import jobs that take no version.

### Later changes

| Change | Verdict |
|---|---|
| The tests' webhook applies a `clear` by version (`4246151c`) | It follows the readers' rule of the released manual, and `transactions=true` is still checked by order. The changelog warns receivers that ignore versions |
| A sink goes on beside a process that lacks its mount | Stricter: it had stopped. That process's folder must still be empty |
| The layout follows a threefold imbalance in three checks, and not seven | A new rule, with the same cases |
| A sink's successor goes on once its predecessor has released its lease (`3efa2833`) | That is unsafe only if a session can take a lease again. Each attempt of a sink takes a new session |
| The history check lets a rescan that got no answer, and was repeated, bring its rows twice | The check was wrong. Only rescanned keys may, in a later edition. Reviewed by another |
| It counts what a part's batches stored before an import, after a later change of parts | The check was wrong: stored positions outlast an import, and the copy was whole |
| The campaign on tables keeps 60 s of history, where its first draft kept 10 | Faults delayed a `create` by 9.5 s, and its start in the past was then rightly refused |

Readers of events were also tried in 16 random runs, with partitions changing in mid-snapshot, one to three parts, and pauses. No row was lost. Rows repeated only after a change of parts in an unfinished snapshot, as the manual says.
A first version of that test reported a loss, since it waited for the checkpoint and not for the end of a rolling snapshot.

| Change | Verdict |
|---|---|
| With `order_by_table` the lab lets a row precede another table's schema change (`449cec87`) | Only on request, and a row of the DDL's own table is still caught. The history check now has such consumers too, and needed no new allowance |
| The catalog's tests were ported to its new packages | Compared by name only: of all the tests of `db71d80d`, four are gone. Three are those above, and one went with its function |
| Who is established counts from the first cohort's end | A new rule. Not read closely |
| No scenario lost a line, and no bound in one changed | |
| The history check reads a former topic to its end | Stricter. A row seemed lost after a move with no snapshot. One partition of the old topic had gone silent as a puller was killed, which is what an open transaction does, and the run ended before the broker's timeout. The seed then passed, but its timing does not repeat, so that cause is inferred |
| The expected failure of a large row uses two fifths of the limit (`2feac3e4`) | It excuses nothing new. A row of a third straddles the limit, and now has no test |
| The simulation of editions runs on a fake clock | By counts only: assertions there and in the catalog rose from 665 to 693. Its author reports all 15 mutants caught |

## Changes that came with zones, windows and the new destinations

| Change | Verdict |
|---|---|
| The test of a lost shard waits for the record in etcd, and not for an export (`0d8e4b05`) | As strict, by a second reader. The window that it had hit by chance has [an expected failure](bugs/shard-lost-before-it-is-recorded.md) |
| A leg leaves a puller that has lost a node within 650 ms, where it was 150 (`161b43ef`) | **Weaker,** since the news of lost nodes is deleted. A partition's longest lag rose by about 0.2 s |
| One case of `TestPick` is four (`190fb2ce`), and turns go by stretches of 250 ms (`ebbf9abb`) | New rules, each with more cases than before |
| Shares of a node's memory are tested at larger rates (`4768219d`) | The same shares. Slight rates now share about evenly, and have a test of their own |
| Iceberg's commits are compared with the store at each watermark (`2376f6b1`) | As strict. The old oracle took a later time for the commit's |
| Refusals of `LIKE`, Avro and a route for a future table use other input | Those inputs are valid now, or newly refused. Taken on their authors' word |
| The file sink's large transaction has 98 MB under 128 MiB (`19c54eee`), and a test of page bounds accepts columns with no index | Read [later](#the-last-changes) |

## The last changes

Each was read by someone who had not written it.

| Change | Verdict |
|---|---|
| The file sink's large transaction has 98 MB under 128 MiB (`19c54eee`) | As strict. Sinks now share their memory, so the former 65 MB would never have reached the disk. The test still demands the status of a full disk, and each row once |
| The test of page bounds accepts values with no index (`d528a176`) | Sound. A dump of such a file shows no bounds in the row group either, keys are still checked, and a new test has Spark filter such a column |
| Three Parquet parts with rows of 1 MB moved to [the bug of large rows](bugs/large-rows-pass-small-memory-limit.md) (`d528a176`) | **Kinder.** The README still said so, but the case had lost its expected failure. It has one again |
| The history check judges lost history from where an imported stream opens (`763a699d`) | [The check was wrong](last-check.md#three-open-alarms). Of five new variations, three must fail |
| The model of withholding excuses the columns that `--new-tables` prints (`99aeee2a`) | Fair, since the command shows them before it asks. The model is stricter in three other ways |
| A condition's name that moves to another column stops the stream (`84dd5f5b`) | Stricter. Two tests had expected the leak |
| "`--columns` leaves it none" counts as a stop (`f7ddcf05`) | Only where conditions move, and any stop with no remedy now fails |
| A rebuilt shard is told by its id (`ad198654`) | As strict. The two cases that went were about a guess that is gone. An expected failure became a test, with a harder kill |
| The test of a repeated put in OpenSearch (`72fc50e6`) | Stricter: an owner fails at each write of its state |
| A held piece reads on if only a former owner has the log (`c39f4a45`) | A new rule, with five cases for two. The former answer is still demanded where the stream has no room |
| Second copies stay through a snapshot's first pages (`d5626037`) | A new rule, whose patience is pinned on both sides |
| The stand-in keeps its list of hot shards for a second (`e8f18c1c`) | **Kinder, with cause:** PD keeps its list ready too. But the stall that went is what showed two holes in the scan cap, so a later run says nothing of their fix unless it pauses PD |
| A reproduction's MySQL client names its character set to MariaDB | The script was wrong. Its steps and its expectation are the same |

## A rewind of some keys

`TestOrderedByTableRowsPassOnlyOtherTablesSchemaChanges` failed once. The copy of the stream with no memory had part of the transaction after a DDL, and lacked three of its rows.
The test's replica dropped every waiting row at a `Rewind`, although only the keys that the event names come again. It now drops only those, and compares the copies as before.
That this was the cause is inferred from the partial transaction: the run's events were not recorded, and the failure was not reproduced.

## Checks that were made strict again

| Check | Now |
|---|---|
| The sinks' tests gave `--renames=drop` to every subscription | Only random SQL and `other-databases.sql` have it, since they rename tables out of the rules |
| Every file of SQL went to Kafka with `replaced-key=broadcast` | Only the five that replace a key do. Each of those stopped without it, at such a DDL |
| No run with faults met either default | `TestTheDefaultStopsLoseNothingThroughCrashes` meets each stop twice, as a puller or the sinks' process is killed. It kills the other while the stop lasts, and follows each printed remedy. It found no fault |
| A repair of a stopped sink waited for `resume_ts` | MySQL and MariaDB wait for the watermark again |

These stay as they are:

- `9af86226` lets two dead pullers' leases lapse before a newcomer joins. Without that wait the test failed 5 of 30 runs. By reading, a newcomer that comes first gets a seat of its own, so the dead ones keep theirs for `regroup`, which the test sets to an hour. No test covers that order.
- `3c2c7e87` no longer demands that a slow snapshot counts as scanning once it has ended. That depends only on how long ago its last page was read, and the case with no pauses still demands it.
- The bounds on a leg that leaves a puller and on a row of a third of the memory limit. The product does not meet the former ones.

## The changed tests, as read by a tester who wrote none of them

This covers `git diff 23da641b 6881ad0a`, by reading. Tests that only gained cases are left out, and so are new files, such as the model's new oracle.

| Test or check | Commit | Verdict |
|---|---|---|
| `cli.TestASpecIsReadBackAsItWasPrinted` | d82e7d0a | **KINDER.** A new test overwrote its file, with no reason given. 3ad7aaef has put it back |
| `view.TestHistoriesThatOnceLeaked`, `TestAConditionThatMovesLeaksNothing` | 273d7545 | **KINDER.** The generator changed, so 20 and 12 histories that once failed are no longer played. The 19 and 2 new seeds pin other bugs. The former ones are now met only by chance |
| `view.TestASeekKeepsALeftoverTableThatWasSent` | 273d7545 | A new rule. It was an expected failure, and went with its two seeds. A case of `TestACommandAnswersForAllThatACopyWouldLose` is near it, but has no flashback or seek |
| The model's oracle, `TestWhatAReplaySends`, `TestTheFormerRulesAreBounded`, `TestOnlyAnAnswerTakesACondition...`, `TestWhatAStreamDoesWithNoFurtherCommand` | 273d7545 | A new rule: rules apply forwards. The bound on a list is now 16 KiB. `TestOnlyAnAnswer...` lost its half for a condition on all tables |
| `view.TestAMigratedLineageSendsWhatItsReleaseDid` | 273d7545 | Stricter: it excuses no tool's table |
| `test/tables`: `!` became `-`, and `--new-tables` was added, in interfaces, operations, owed, view, withheld, staging, unseen_rows, replay and from_ticdc; `test/view_test.go` | 273d7545 | A new rule. The same rows are expected, but for a widening, which no longer reaches back. Most of them now avoid the wait for a new table, which `view`'s tests cover |
| `TestAReconnectPutsNoTableUnderAnothersCondition` | 273d7545 | Stricter |
| `lab/history` draws `-pattern` | 01f17592 | As strict. Its five patterns never withheld, so it still plays no rule that does |
| `lab/history/verify` `checkEnd` | 91f3f990 | As strict: the same run fails, under another promise |
| The stand-in's stale reads | 953b4cdb | Stricter: a commit can come below such a read |
| The stand-in's hand-offs also end by the node's clock | 953b4cdb | A new rule, and a little kinder: a shard gets its leader while placement's clock stands still. An election does not wait for PD either |
| `jsonCopy` replaces an archive's row by its first column | afcf3608 | A new rule: the manual now has an archive's receiver go by the primary key. One that goes by the store's key can get a row twice |
| `replicas` `expectAdditions` ignores `%archived%`; `TestReadersGiveTheRowsThatAnArchiveKeeps` | afcf3608 | A new rule; the live table is checked as before |
| Kafka's and Iceberg's tests of rescans; `TestRedis/invalidates` | 311cc99f | A new rule, and stricter: no delete before the stream owes the rows. Six set-ups now say what is owed |
| `kafka.TestATopicWithNoID...` ends at 12 | 4940c751 | A new rule, still exact |
| Kafka's deletes with only the key; the fixture's partition count | 41325014, 70309fa2 | A new rule, still exact |
| `replicas` audit, "a row that was left out"; `playRefusals` | 6626adf0 | A new rule, still exact |
| `--renames=drop` and `replaced-key=broadcast` only where needed; the repaired replica's watermark | e7839c06, 586943c0 | Stricter |
| `TestRollingUpgrade`, `TestUpgradeAfterAStop`, `puller.TestAnOldProcess...` | a0f36dcd, 10792ff7 | A new rule: the last release has moved on. Both releases are played |
| The upgrade's bucket gets a first write | d8eab36b | As strict: it waits for the test's own server |
| `sink.TestEveryPartRunsBesideAProcessOfTheLastRelease`; health's "the peer is of a release" | 10792ff7, 21c1404d | Gone with their code, since ef3b092d can no longer run beside this build |
| `cluster`'s tests of capacity and relief; `leg.TestAPullerIsOutrun...` | 21c1404d | As strict: the same cases and bounds |
| `TestAWatchdogJudgesACallByWhatArrives`; `TestAResetReachesAReaderAheadOfWhatItHasNotRead` | abf5bc17, 6051c27e | As strict: races of the tests' own |
| `TestABadAccessFileIsReportedAndAnEmptyOneRevokes` | 028fd9ef | A new rule. A bad file is still checked |
| `TestCheckReadsOnlyPartOfAHugeTable`; `ticdc`'s translations; `filter`'s subtraction | 5a12eef2, 1eb41dfa, 273d7545 | New rules, still exact |
| The catalog's format numbers and blanked fields | 35db91b5, 11dad61f | As strict |
| `TestConditionsPickTheRowsThatMySQLDoes`; the conformance chapters | 038d7937, and others | Stricter: the same cases, and more |
| `TestRedis` and `TestOpenSearch` give their pullers 8 GiB | | As strict in what they check; they have more parts at once |
| The script `upkeep/old-puller-ignores-rename-stop` | | As strict: it checks the refusal, and its author saw it fail on 5f0f7990 |
| The script `limits/where-list-is-copied-for-each-table` | 78fb742f | **A little KINDER.** Its tables now exist first, so none comes by a DDL. On 1d1cce83, which has the bug, it does not hold, but only because `create` times out: it ends as "could not run", and never reaches the bound on memory |

`TestASpecIsReadBackAsItWasPrinted` is back (`3ad7aaef`). The 32 histories are [played again](rules-apply-forwards.md#no-name-is-excused). The script stays kinder.

A second reader took `6881ad0a..51533e5f`.

| Test | Commit | Verdict |
|---|---|---|
| `sink_faults_test.go`: `*.t` became `*.t*` | 51533e5f | As strict. Only `t` matches, and the seed, workload and comparisons are the same |
| The names of OpenSearch's backups | e6ac84dc | As strict |
| Two cases of `TestACommandAnswersForAllThatACopyWouldLose` | dac12df8 | A little kinder, since neither played a plain rename any more. Those inputs are back |
| `window_test.go`, `TestOpenSearch`, `TestAReaderWhoRunsTheMessages...` | 229be73f, 45d79297, 89365072 | Stricter |

## Three that no review had named

| Change | Now |
|---|---|
| `9af86226` waited for leases to lapse before a newcomer joined | It hid [a bug](bugs/early-replacement-gets-no-seat.md). The wait is gone |
| `3c2c7e87` no longer asked that a snapshot with a slow reader counts as scanning | The old test asked after the reader had finished, which can be long after the last page. It now asks just after the store has sent that page, for both readers |
| `2feac3e4` raised a large row from a third of the memory limit to two fifths | It stands. A third peaks on either side of the limit, so a test of it would fail by chance whichever way it was written. The README still names a third |

## From `5279afcc` to `99f00f97`

An independent model read every change to an existing test, scenario or check. No scenario's bound was changed, nor the judge of `scan_cap`.

| Test | Commit | Verdict |
|---|---|---|
| `retry_rate` counts reads on a stream that is kept | d49a9210 | Stricter for repeats on one stream. It was **kinder** to a loop of streams that register nothing, until f0488f36 |
| The refill tests' `check` | 081273b5 | It was **kinder**, since it asked the refill which keys it owed. f0488f36 restored it |
| `TestNothingStartsBeforeALossThatTheLastRelease...` | 0915b301 | It was **kinder**: easier inputs replaced the expected failure. Since da7946cc the open cases are expected failures again |
| The model of withholding | 1232f9d9 to 26bbec73 | Stricter in its stops, scans and printed lines. **Kinder** for a new rule: `mayTake` excuses a copy into an admitted table's leftover. [That excuse has since gone](bugs/created-leftover-passes-the-list.md). `checkStop` takes any stop at a swap for right if the rules withhold |
| The conformance suite creates four subscriptions at once, and the readers of DDL messages one; those get 8 GiB | fc9e3fa5, e0ebb547, 5dc76e93 | **Kinder** in set-up only: many checks no longer meet a cold server at once. Removing `creating` and `creatingReader` would restore it |
| `TestTheReadsOfARunShareAStream...` | 64d7cdfa | A little **kinder**: a run may close its stream, and not keep it. A stall of 2 s would otherwise fail it |
| Tests of waiting for late legs and of reading at a former owner; `TestHistoryBehindAHugeTransactionIsReadOnce` | a4f62a66, d49a9210 | Gone with their rules, and replaced. No test has a reader leave a lender that is slow but alive |
| `burst-delays-quiet-subscription` | d494f717 | As strict: the former scenario is now `high-beside-a-full-feed`, with the same seed and bounds |
| The consumers' check, their relay and the stand-in's huge pages | 550ab580, a97b598b | As strict: only cheaper |
| Pages beside a wide window; the rest of second copies; history's streams and window; Redis's keys; `readers=partitions` | b20fe3bd, ffc378c1, d49a9210, d8ac0084, e0ebb547 | New rules, still exact |
| SeaweedFS's volumes; `contend`; the archives' chapters in place of four expected failures | 5f5b6307, 64a87a4e, 6c3ad211 | As strict |
| Other expected failures that became plain tests; `strictCatalog`; the feed's model; the two restored in the section above | | Stricter |

## From `99f00f97` to `fc4df32f`

An independent model's review, by reading but where it says otherwise. No scenario changed, nor the stand-in or the history check. Tests that only gained cases are left out.

| Test | Commit | Verdict |
|---|---|---|
| The model of withholding | c0cf9cb9 to bca9f0fe | Stricter, and its pinned seeds play the same steps. Two excuses were **kinder** than [its list](rules-apply-forwards.md#no-name-is-excused): any table that a stream showed could take copies of secrets, and a flashback freed values in history that was not lost. fa8cbc45 narrowed both. The listed excuses are new, and so kinder, each for a stated history |
| What that model still takes from the product | | It believes `create` that a table is left out for a tool's name, and the status that one is a shadow table. It asks the list which stops at a tool's name are needed. Any inherited rule, of whichever table, excuses a stop at an `ALTER` |
| Relief's model | 2cb9b9b5 | Stricter: the same bounds, and sixteen more days |
| The log's test of a device that is behind | c87dfd12 | A new rule, and **kinder**: a slice that a reader awaits is now [lost beyond 2 GiB overdue](bugs/slow-device-holds-up-the-log.md). Both sides of that bound are pinned |
| The tests of a drain | 458547d0 | A little **kinder**, since one advance was enough. 6c88ac88 demands ten, and passed 200 runs |
| `TestTheReadsOfARunShareAStream...` | 6c88ac88 | Restored: the stream must be kept, unless 2 s have passed. It passed 200 runs |
| Sinks are created all at once again, with `--timeout 2m` | 9814f4f8 | Stricter in load, and **kinder** in time: these no longer show a check that takes over 8 s. The readers of DDL messages still get 8 GiB |
| Kafka's chapter of rotations runs on kfake | b3ca7d8 | Stricter: it was an expected failure. A real broker still plays the departures |
| `TestOpenSearch/idle` runs alone | f0478728 | A little **kinder** in set-up: no other sink waits behind its indexes |
| Imports that give `--claim` | 4ad74914, 1835f8cc, 8b2b5a36 | A new rule. The random operator was **kinder**, since it did so after a needless refusal too. It now must have set rules since its export |
| `TestNothingStartsBeforeALossThatTheLastRelease...` | 0664dd2b | Its expected failures pass on another input, in which the lost shard has a neighbour. The former input is among [what cannot be known](bugs/upgrade-forgets-a-judged-loss.md) |
| `TestARefillWaitsForADeviceThatIsBehind` | 83fc7e80 | It was new, and failed 15 runs of 20. Its replacement is as strict: it passed 200 runs, and failed all 10 with the wait taken out |
| `TestShardsChangeStreams...` | 2854a38d | Stricter. It lost the shards that are catching up, but `TestSimulationOfTwoStreams` catches a fault planted there |
| `TestOrdinaryDDLOfATableWithAToolsName...`; `TestAChangeMayWithholdWhatIsYetToCome`; the feed's withheld shards | c0cf9cb9, fa8cbc45, e15b6fd7 | New rules, still exact |
| The catalog's tests of restores | 6054f474 | As strict: only the original no longer beats by itself |
| The test of a gap in one key | 23e430f9 | Gone with its code, which was undone |
| `TestRunsOfSeveralJobsShareTheirReads`; other expected failures that became plain tests | | Stricter |

The script `limits/where-list-is-copied-for-each-table` stays kinder, and still no test has a reader leave a lender that is slow but alive.
