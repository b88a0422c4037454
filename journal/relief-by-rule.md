# Relief by rule

## The problem

No row was lost under any load, but the cures for a slow puller stalled healthy streams. Each of [these](bugs/recovered-puller-never-gets-work.md) [four](bugs/thin-consumer-link-empties-pullers.md) [bugs](bugs/healed-cut-condemns-sound-pullers.md) [had](bugs/slow-consumer-holds-up-relief.md) one controller take another's guess for a measurement:
a stream's record became a verdict, the verdict a delay, the delay a limit of CPU, and the limit a stored share. Each could be kept alive by something other than its cause.

## The rules

| Rule | Where |
|---|---|
| A reader reports only what it has measured, beside a leg that keeps up | `merge.departure` and `trails` |
| What one host alone finds makes no puller slow | `leg.outrun` |
| A verdict stays a verdict | `health.Health.Outrun`, and relief's `penalty` |
| All that is held against a puller has its own time | `cluster.bound`. `health.Record` can no longer be prolonged |
| Nothing waits for a late reader while a puller lacks room | `heartbeats.canWait` |
| Any puller that answers may stand in | `piece.candidates` |

`relief.decide` takes a check and the stored state, and returns the next state. It has no clock, goroutine or I/O.

One comparison is still across different keys: with no second copy, a piece that trails the stream's others is the only sign of a slow path. Without it such a puller would keep its keys for good, so it stays, under the rule for hosts.

## The model

`days_test.go` plays the real relief, drift and hand-overs among two to eight pullers. A day has bursts and six kinds of fault, which overlap and last from a second to an hour.
Once the load has fitted the sound pullers for a minute, by the sizing rule, none may be overloaded and no key may move. The minute begins again when a penalty runs out or a share comes back, since giving work back is a move, and the only way to learn of a recovery.
A faulty puller may keep a sliver that is too small to give away. The model knows nothing of readers, logs or the cost of a move.

The first rewrite only gave each penalty a clock, and failed 20 days of 100. These were the causes, most of them older than the rewrite:

| What the model showed | Change |
|---|---|
| A sliver on a dead puller was the fullest thing in the cluster, so no plan lowered the peak and nobody else was relieved. A hot key does the same | A plan is also taken if it takes a tenth from one that is too full, and harms none |
| Keys were offered only to the emptiest puller, which was often the slow one, with room for no gift | They go to the one that lacks the most |
| An idle puller's unknown link was taken to be as thin as the thinnest | It is taken to carry what the busiest does |
| One puller was short of CPU and another of its link, and neither resource's plan helped | One more plan goes by each puller's scarcest resource |
| A hand-over to a puller that could not reach the store never ended, and its giver was never judged again | After ten checks the next plan starts from where the keys are |
| A thin path shows no limit, so three or four reliefs each took a part | A puller that is slow again keeps half at most, with no wait |
| A puller that was catching up was relieved again | It is not, if it will be fresh in 20 s |

That left 30 days of 10,000 failing, and later changes made it 9 of 2,000. A second round traced each, with the model unchanged:

| What the model showed | Change |
|---|---|
| A puller that was over capacity needed three recuts, since its own use made all keys look cheap | Its share is bounded by what keys cost the pullers that have room. One that fails a try goes straight back |
| At nine tenths of all capacity, weak pullers were tried in turn for ever | Bounds are dropped only if the load does not fit at all, and only while recuts average under one in 20 s |
| A share came back, and 30 s passed before the search for an even load used it | It is used at once |
| That search gave a tenth of a share to a puller that had been left less | The least share takes no keys |
| A sliver was the fullest thing in the cluster, caused recuts that helped nobody, and reset the others' counts | A sliver counts for nothing, and the merging of slices favours the larger share |

**Days 0 to 9,999 are now clean.** The rules were fitted to those. Of others, days 20,000 to 23,999 are clean too, but the last rule but one failed 3 of days 10,000 to 19,999.
In 1,600 days, of which those with two or three pullers were played under that rule, keys spent 6% less time on an overloaded puller, and there were 10% fewer plans.
The order of a map decides some ties, so a seed does not always play the same day. The tests play the first 50, and some that have failed.

## Campaigns

Seeds 79101 to 79115 ran three at a time, on four cores of a machine at a load of 200. No row was wrong. All 15 of `overload/campaign-tables.yaml` passed, and 10 of `slow/campaign.yaml`.

| Seed | Fresh after | Before these changes | Note |
|---|---|---|---|
| 79106 | 36 s, and a silent stall | 40 s | One node owed 43 s to snapshots |
| 79107 | 30.2 s | 19 s | One node owed 40 s, and had owed 34. The difference was not traced |
| 79111 | In time, but a silent stall | 46 s | The silence lay among restarts of two pullers, while placement was dead or slow. It was not traced further |
| 79112 | 44 s | 50 s | One node owed 47 s |
| 79114 | 34 s | Not run | One node owed 34 s |

Seeds from 79201 then ran two at a time, on `8579e247` and four cores that other tests shared. No row was wrong.

| Campaign | Passed | The others |
|---|---|---|
| `overload/campaign-tables.yaml` | 10 of 12 | In 79205 the cores were 99% busy. In 79204 one puller lent its log slowly for 30 s after its flows had been limited. Both passed when played alone |
| `slow/campaign.yaml` | 5 of 16 | They were fresh after 31 to 63 s. In ten, one node owed 27 to 42 s to snapshots, as above. In 79208 the busy machine stalled for 5 s, long after the faults. Alone, 79205 and 79208 passed, and 79210 and 79213 took 32 and 39 s |

Three of those had a silent stall, and none did when played alone. In 79210 and 79213 the status named a link that was not full: [a lead](leads.md).

## What failed

| We thought | What happened |
|---|---|
| Old limits can be dropped whenever a relief finds nothing to move | A sliver that could not be moved then gave another weak puller a full share. They go only if the load would not fit under them |
| Each resource can be asked alone whether the load fits | It fitted each and not both. Failures rose from 9 days in 1,000 to 15 |
| A puller that gains needs no relief | One gained 1% a second for 100 s, beside an idle one |
| Stored shares can stand in for limits that have lapsed | Failures rose from about 6 days in 1,500 to 13 |
| A try should give only what the load needs | No better than a whole share, and it needed more code |
| What keys cost the pullers with room can size those pullers too | The model liked it, but has no fixed costs. A real puller with few keys and all second copies then seemed unable to take more. The reproduction of [the idle puller](bugs/recovered-puller-never-gets-work.md) failed twice on starved cores, and a unit test showed the fault |
| Tries should be 40 s apart | A recovered puller then waited too long: 8 days of 1,600 failed, where 6 had |
| A recut that takes nothing from a strained puller is useless | Emptying a third puller was sometimes the step that let the next one help |
| A failed try should wait three times as long, as a stream's does | Not built: a puller that had really recovered would then idle for minutes. So while the load does not fit, tries repeat |

## For whoever makes a hand-over keep the log

[That is done](logs-follow-slices.md), and the three rules are gone.

- Three rules exist only because a move loses the log: `canWait` with `covers` and `lateLegPatience`, `puller/handovers.go`, and the case of `pick` for a leg that is `losing`. Once a new owner can read a peer's log, delete all three.
- A slow former owner is a slow source of its log too. Keep the store as the other choice.
- `noteTakers` gives a successor ten checks after its shards are live. Copying a log must count as filling, or the hand-over will seem stuck.
- A try at a weak puller costs two moves. Cheap moves make `boundStands` cheap, and the model can then be given their cost.
- Shedding, declines, the second copies' keeper and the sinks' fitness were left as they were. All read `health.Board`, and none feeds relief.
