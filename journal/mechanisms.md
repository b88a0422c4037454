# What fails without each mechanism

## The problem

A review of `1092ed5` switched off nine mechanisms at once, and every package's tests still passed. A rule that nothing misses is either needless or unguarded.

## The method

Each rule that decides who waits, retries, moves or is refused was switched off alone, by a one-line change, and its package's tests were run. That was done for 155 rules.
The tables name a test that then failed. For the sensors, probation, shedding and the size of a burst, [headroom.md](headroom.md) has scenarios instead.

A test shows that a rule does what it is for. It does not show that the rule's constant is right, or that a whole cluster is worse off without it. No scenario was run for these tables.

| Outcome | Rules |
|---|---|
| A test failed | 111 |
| None did, so one was written or mended. These are marked † | 41 |
| Deleted: a start's due time, which could change no order | 1 |
| None fails still | 2 |

The two are in `puller/follow.go`: keys stay followed for a while after nobody wants them (`lingerFor`), and a burst of new subscriptions is followed in batches (`restMultiple`).
They are meant for large clusters, and were left alone unmeasured. Nor does a test notice if `Probe` stops calling `keepLog`.

## What we got wrong

Three tests passed without the rule that they are named for:

- `TestStalledConsumersDoNotStopAnother` let the stalled jobs time out, on its fake clock, just before its own did.
- `TestAnUnwantedPageIsLeftToFinish` cancelled its job when no page was being read. Another test failed in its place, by chance.
- `TestOrdinaryMovesOffASilentNodeAreNoFailover` moved only shards that the node's sample left out.

One unguarded rule bore on safety: a rolling snapshot must judge a lock anew when it reads a page again at a later timestamp.

## The mechanisms

These tables are of the build that was examined then. Shedding, probe prices, the spare slot and some others have gone since, with their tests.

### `schedule/queue`

| Mechanism | Fails without it |
|---|---|
| Classes share by weight | `TestABudgetSharesBytesByWeight` |
| An overdue class weighs as much as a start | `TestScripts/recoveries_in_scan.txt` |
| Classes of equal share take turns | `TestScripts/one_slot.txt` |
| Jobs have lanes by size | `TestABudgetServesTheOldestAndLetsASmallOnePass` |
| Lanes take turns | `TestScripts/oldest_first.txt` |
| The oldest of a lane goes first | `TestScripts/oldest_first.txt` |
| Each waiting job brings its lane a turn, on a node | `TestScripts/oldest_first.txt` |
| The same, in a budget | `TestEachJobThatWaitsInALaneBringsItATurn` † |
| The puller that holds fewest goes first | `TestScripts/pullers.txt` |
| A budget saves up for a large task | `TestSmallTasksThatKeepComingDoNotStarveALargeOne` |
| An idle budget saves little | `TestIdleTimeEarnsNoCredit` † |
| An idle class saves nothing | `TestIdleTimeEarnsNoCredit` † |
| A budget lends only its memory | `TestABudgetLendsOnlyTheMemoryItHas` |
| A huge row waits for only half of it | `TestABudgetLendsOnlyTheMemoryItHas` |

### `schedule/slots`

| Mechanism | Fails without it |
|---|---|
| Each puller's spare slot | `TestOnlyTheSpareIsUsedBeforeMembersAreKnown` |
| Registrations keep a slot for a while | `TestRegistrationsKeepASlotForAQuantum` |
| A refusal closes its slot | `backfill.TestABusyNodeIsAskedSeldomAndEndsNothing` |
| That slot counts as a page's | `TestARefusedRegistrationGetsTheLastOpenSlot` † |
| A waiting task changes class | `feed.TestStandbyIsUrgentWhileItHasAReader` |
| A silent borrower lapses | `TestALapsedBorrowerKeepsItsSlotsAndThenItsShare` |
| It keeps its slots a while | `TestALapsedBorrowerKeepsItsSlotsAndThenItsShare` |
| So does one whose stream broke | `TestALapsedBorrowerKeepsItsSlotsAndThenItsShare` |
| A new member's share is kept | `TestANewMembersShareIsKeptUntilItIsGivenUp` |
| A lease counts from the echo | `TestLateGrantsGoBack` |
| Late grants go back | `TestLateGrantsGoBack` |
| A silent home is passed over | `TestASilentHomeIsPassedOverAfterALease` |
| A disputed home waits | `TestCapHoldsThroughARollingRestart` |
| A home lends only its own borrowers' share | `TestALapsedBorrowerKeepsItsSlotsAndThenItsShare` |
| A node that does not answer gets no tasks | `TestABorrowerCutOffFromTheNodeForfeitsItsSlots` |
| A cut-off borrower forfeits its slots | `TestABorrowerCutOffFromTheNodeForfeitsItsSlots` |
| But not at once | `TestTheFirstToFindANodeFrozenForfeitsNothing` † |

### `deliver/backfill`

| Mechanism | Fails without it |
|---|---|
| A read passes the gate before it takes a slot | `TestReadsThatWaitForTheGateHoldNoSlot` |
| A job reads only so far ahead | `TestStalledConsumerHoldsNoSlotAndLittleMemory` |
| Jobs share the memory | `TestStalledConsumersDoNotStopAnother` † |
| A stalled job gives pages up | `TestStalledConsumersDoNotStopAnother` † |
| A node has two reads for each slot | `TestHistoryGoesOnPastAFrozenNode` |
| A job has a window of shards in hand | `TestLaterPagesOfHistoryGoFurther` |
| History goes on past a slow node | `TestHistoryGoesOnPastAFrozenNode` |
| Queued shards follow a failover | `TestQueuedShardsFollowASilentNodesFailover` |
| A failed shard backs off | `TestAFailingShardIsAskedAboutOnceASecond` † |
| A busy node is told to the scheduler | `TestABusyNodeIsAskedSeldomAndEndsNothing` |
| A silent read is given up | `TestAHungReadIsGivenUpAndASlowOneGetsThroughInTheEnd` |
| Its patience grows | `TestAHungReadIsGivenUpAndASlowOneGetsThroughInTheEnd` † |
| Rows renew that patience | `TestHistoryThatKeepsComingIsNotStartedAgain` † |
| An unwanted read is left to finish | `TestAnUnwantedPageIsLeftToFinish` |
| A cancelled one keeps its slot a while | `TestACancelledReadKeepsItsSlotAWhile` † |
| A read below the safepoint is refused | `TestCollectedHistoryIsAnError` |
| A shard's first page is short | `TestTinyRowsOfOneShardAskNoHugePageOfTheNext` |
| A page that was too large shrinks | `TestPagesAdaptToRows` |
| A page waits for an open transaction | `TestARollingPageWaitsForALockAndJudgesItAnew` † |
| Locks are judged anew at a new timestamp | `TestARollingPageWaitsForALockAndJudgesItAnew` † |
| Later shards of history go further | `TestLaterPagesOfHistoryGoFurther` |
| Jobs share reads of history | `TestJobsShareTheirReadsOfHistory` |
| But not with a far longer one | `TestWhichReadsAreTakenAlong` † |
| A page of history grows | `TestHistoryPageGrowsOnlyIntoPlentyOfMemory` |
| But only into plenty of memory | `TestHistoryPageGrowsOnlyIntoPlentyOfMemory` |
| A hot key is spilled | `TestHotKeyIsTurnedInBoundedMemory` |
| A long key gets a read of its own | `TestHotKeysAreReadOnceWithNoDisk` |
| A page frees its slot once it is built, but not after a failure | `TestAPageOnItsWayHoldsNoSlotButARefusalStillClosesOne` |
| A node's last shards take turns | `TestANodesLastShardsEndTogether` |
| Large rows stay in memory, in one copy | `TestJobsShareOneCopyOfALargeRow` |
| Only a stalled job gives pages up | `TestAReceiverThatKeepsTakingPagesLosesNone` |
| It reads no more meanwhile | `TestAStalledReceiversPagesAreGivenUpAndNotReadAgainMeanwhile` |

### `deliver/leg`

| Mechanism | Fails without it |
|---|---|
| Pages wait for spare capacity | `TestPagesKeepToWhatThePullerCanSpare` † |
| So does a replay of the log | `TestOnlyEstablishedStreamsGoOnWithNothingToSpare` |
| An established leg gains ground regardless | `TestOnlyEstablishedStreamsGoOnWithNothingToSpare` |
| Repairs go before newcomers | `TestARepairGoesBeforeANewcomersOldChanges` † |
| The first subscriptions are no newcomers | `TestOnlyThoseCreatedAfterTheFirstAreNewcomers` † |
| A snapshot's shards fall due in key order | `TestASnapshotsShardsFallDueInKeyOrderWithinTheLongestWait` † |
| A scan keeps to its rate limit | `TestLegsShareTheScanRate` |
| Pullers share that limit | `TestPullersShareTheScanRate` † |
| A paused subscription waits | `TestOpenLegObeysPauseAndTakeover` |
| A laggard starts no shared feed far back | `TestALaggardDoesNotStartASharedFeedFarBack` † |
| The log is kept while history is read | `TestLaggardRejoinsTheLogAfterOneRead` |
| And for a laggard that probes | `TestTheLogIsKeptAWhileForALaggardThatAsks` |
| History waits until the store has resolved it | `TestLaggardRejoinsTheLogAfterOneRead` |
| A gap ends the leg | `TestLegsAreCompleteAndInOrder` |
| A rolling page drops rows that a change replaced | `TestRollingRowsNeverFollowANewerChange` |
| One older than the overlay is refused | `TestAPageOlderThanWhatTheOverlayForgotIsNotSent` |
| A new leg's pages wait for the last one's changes | `TestRollingRowsNeverFollowANewerChange` |
| A probe's answer counts a cold start | `TestProbeSaysWhatALegWouldCost` |
| And a read of the store | `TestProbeSaysWhatALegWouldCost` |
| And a silent placement server | `TestProbeSaysWhatALegWouldCost` |
| A crowded puller asks more for another's work | `TestAPullerAsksMoreForALegTheFullerItIs` † |
| A shed slice costs more still | `TestAPullerAsksMoreForALegTheFullerItIs` † |

### `deliver/refill`, and its use by legs

| Mechanism | Fails without it |
|---|---|
| History is sent in time order from disk | `TestAConsumerThatKeepsCrashingCatchesUp` |
| A consumer that forgot gets a refill | `TestAConsumerThatKeepsCrashingCatchesUp` |
| So does one behind a feed's catch-up | `TestAConsumerThatKeepsCrashingCatchesUp` |
| A gap in a running stream does not | `TestOnlyAWholeLegBehindTheLogWaitsForARefill` |
| A refill that gains little is given up | `TestARefillThatWouldGainLittleIsGivenUpEarly` † |
| The first steps are short | `TestAConsumerThatKeepsCrashingCatchesUp` |
| Readers share a refill | `TestReadersShareARefillThatCoversThem` |
| The largest gives up disk | `TestARefillTakesRoomFromALargerOne` |
| A failed one is not tried again at once | `TestAFailedRefillKeepsNothingAndIsTriedAgainLater` |
| An unclaimed one ends | `TestPassesGiveEveryChangeInTimeOrder` |
| Their number is limited | `TestAShelfRefusesRefillsPastItsLimitUntilOneEnds` † |

### `merge`

| Mechanism | Fails without it |
|---|---|
| Pullers are compared every two seconds | `TestLegFollowsTheFreshPuller` |
| And sooner in a stall | `TestAStalledLegMovesWithoutWaitingForTheNextComparison` † |
| A stall is longer than the usual gap | `TestAStallIsLongerThanTheUsualGap` |
| A stopped consumer is no stall | `TestAStoppedConsumerIsNotHeldAgainstItsLeg` † |
| A silent leg is opened again | `TestALostLegIsOpenedAgainThoughNoOtherPullerCouldServeIt` † |
| Legs that get nowhere back off | `TestLegsThatGetNowhereBackOff` † |
| A move must gain enough | `TestPick` |
| It counts the replay | `TestPick` |
| The owner is preferred | `TestLegFollowsTheFreshPuller` |
| A busy puller need not answer probes | `TestPick` |
| A slice's former puller stays a candidate | `TestLegLeavesAnUnlistedPullerOnlyForAFreshOne` |
| Any puller serves an abandoned slice | `TestAbandonedSliceIsReadElsewhere` |
| News of a layout fetches it | `TestLegLeavesAnUnlistedPullerOnlyForAFreshOne` |
| A gateway relays newcomers on spare capacity | `TestAGatewayWithNothingToSpareRelaysNoSnapshot` † |
| The slowest piece goes first | `TestABusyConsumerGetsItsPiecesInTimeOrder` |
| Old changes keep in step | `TestOldChangesKeepInStep` |
| Unless the stream stands still | `TestOldChangesKeepInStep` |
| A leg reopens only once the stream has come far enough | `TestALegIsReopenedOnlyOnceTheStreamHasComeAsFarAsItAsked`, which hangs |
| A replay is stripped of what was delivered | `TestPromisesHoldInHostileHistories` |
| That record gives way when memory is short | `TestPromisesHoldInHostileHistories` |
| A rewind voids what pieces inherited | `TestPromisesHoldInHostileHistories` |
| A position counts a page only from its timestamp | `TestPromisesHoldInHostileHistories` |
| No watermark goes below the last | `TestPromisesHoldInHostileHistories` |
| A leg gets as long as the other's delay | `TestPick` |
| A waiting snapshot moves less and less | `TestASnapshotInLineForSlotsMovesLessAndLess` |

### `capture/feed`

| Mechanism | Fails without it |
|---|---|
| A refused shard backs off | `TestEndlessRefusalsBackOff` |
| A node's retries share a budget | `TestANodesShardsShareABudgetOfRetries` † |
| An unchanged route is not tried at once | `TestARefusedShardWaitsForNewsOfItsRoute` † |
| Still less if the shard has left | `TestARefusedShardWaitsForNewsOfItsRoute` † |
| A congested node is left to drain | `TestACongestedNodeIsLeftToDrainEveryTime` † |
| A busy node is told to the scheduler | `TestBusyNodeClosesTheSlotAndIsAskedAgainAtOnce` |
| A leader hint needs no look-up | `TestLeaderHintNeedsNoLookUp` |
| Nor do a split's children | `TestSplitChildrenResumeFromTheirParent` |
| Recoveries are looked up before starts | `TestRecoveryIsNotLookedUpBehindANewRange` |
| Flapping shards have a lane | `TestARareErrorPassesACrowdOfTroubledShards` † |
| So do shards behind a transaction | `TestARareErrorPassesACrowdOfTroubledShards` † |
| So do polled shards | `TestARareErrorPassesACrowdOfPolls` † |
| A neighbour of `r` keys is polled after a write | `TestNeighbourOfUnfedKeysIsPolledOnlyAfterAWriteEndsItsRegistration` |
| Many idle shards are polled less often | `TestACrowdOfIdleShardsIsPolledLessOften` † |
| Standbys have their own class | `TestStandbyIsUrgentWhileItHasAReader` |
| They are rerouted last | `TestStandbysAreReroutedLast` |
| They skip what the owner has served | `TestStandbysSkipIsNotTheStoresWord` |
| A silent node is doubted, and keeps its stream | `TestPausedNodeKeepsItsRegistrations` |
| Its reads are cut off | `TestASilentNodesReadsAreCutOffOnce` † |
| New leaders end its stream | `TestSilentNodeIsGivenUpWhenItsShardsFailOver` |
| A few moves do not | `TestOrdinaryMovesOffASilentNodeAreNoFailover` † |
| Long silence does | `TestQuietStreamIsGivenUp` |
| A dead node is rerouted in bulk | `TestDeadNodeIsReroutedInBulk` |
| A silent shard registers again | `TestSilentShardIsRegisteredAgain` |
| Unless its stream is only behind | `TestRoundsOlderThanARegistrationAreNotItsSilence` |
| So does a stalled catch-up | `TestStalledCatchUpGivesBackItsSlotWithGrowingPatience` |
| A long transaction's shards are set apart | `TestLongTransactionIsSetApartOnceAndReported` |
| But not again at once | `TestShardFirstRegisteredBehindALockIsNotSetApartAtOnce` |
| Old locks go to the resolver | `TestEveryOldTransactionOfAShardGoesToTheResolver` |
| So do unseen ones | `TestShardHeldByUnseenLocksGoesToTheResolver` |
| A catch-up waits for the safepoint's check | `TestHistoryCollectedUnderACatchUp` |
| A lost shard fails its subscriptions | `TestOutdatedRouteIsALossOnlyIfALeaderServesIt` |
| A huge transaction is left to the store | `TestHugeTransactionIsLeftToTheStore` |
| New keys take the log's stamps back (`test/simulation`) | `TestFeedLogAndLegs` |

### `puller/follow.go`

| Mechanism | Fails without it |
|---|---|
| A new feed leaves out stragglers | `TestResumePointLeavesOutOnlyStragglers` |
| But not those close behind the rest | `TestResumePointLeavesOutOnlyStragglers` |
| Nor does it start from very old positions | `TestOldPositionsStartNoFeedAndRecentChangesAreKeptForAll` † |
| The log always keeps the last seconds | `TestOldPositionsStartNoFeedAndRecentChangesAreKeptForAll` † |

## Constants and lines

The goal was under 150 tuning constants, and no more lines than `1092ed5`. Both are missed.

The data path is `capture`, `deliver`, `merge`, `puller`, `schedule`, `tikv`, `base/peers` and `client`, or what they were called then. Lines are all those of its files that are not tests.
Constants are its named numeric ones, from the syntax tree, less the values of enumerations. Sizes of formats and derived values count, so this gives 216 where the review counted 205.

| | Constants | Lines |
|---|---|---|
| `1092ed5` | 216 | 12,715 |
| With this page | 231 | 17,044 |
| Growth | 15 | 4,329 |
| Of that, new features, about | 27 | 2,200 |
| Sensing headroom | 28 | 950 |
| All else | -40 | 1,180 |
| With [pacing](pacing.md), [breadth](breadth.md) and [less CPU](cpu.md) too | 263 | 19,100 |
| `c298870`, by the review's count | 251 | 19,151 |
| `104a21e`, counted in the same way | 271 | 21,325 |
| `0319f23` | 273 | 21,395 |

The features are counted by whole files: refills 780 lines, the client's batches and leases 735, `r` keys and lost shards 250, running sinks 170, rolling snapshots 115,
refusing unfit stores 85 and changes in place 70. What they added to older files is under "all else". So even without them the data path has about 204 constants, and 2,100 more lines than it had.

Switching rules off found one needless constant, and two more were duplicates. Most of the rest are sizes and time-outs, and merging those would change what 500,000 shards do.

## Smaller than `c298870`: missed

Recovering by key range was meant to leave the data path smaller than `c298870`'s. **It is larger, by 2,174 lines and 20 constants.**
The count now includes `model/keys/progress.go`. A constant is one whose expression has a number or a unit of time, and no `iota`.

| Package | Lines at `c298870` | At `104a21e` | Constants at `c298870` | At `104a21e` |
|---|---|---|---|---|
| `client`, `base/peers` | 1,525 | 1,669 | 17 | 19 |
| `capture` | 5,463 | 5,843 | 54 | 64 |
| `deliver`, `keys/progress.go` | 4,115 | 5,130 | 58 | 57 |
| `merge` | 1,223 | 1,371 | 15 | 17 |
| `puller` | 1,137 | 1,190 | 28 | 28 |
| `schedule` | 3,143 | 3,509 | 45 | 50 |
| `tikv` | 2,545 | 2,613 | 34 | 36 |

### Where the lines went

Each commit was counted, and given to its main subject.

| Change | Lines |
|---|---|
| [Progress by key range and one copy](range-progress.md), less the shedding, probe prices and reopening at gaps that they deleted | 468 |
| Newcomers give way on any short path, less the sensors that this replaced | 453 |
| Snapshots: passed-over shards, large shards in several slots, the window of pages, and moving for room | 331 |
| Windows of registrations, and slots lent for a term | 314 |
| Sparing the store: cheaper polls, a bound on a node's backlog, and heartbeats | 170 |
| [Turns at the log's disk](many-consumers.md) | 146 |
| [A gateway beside the consumer](gateway.md) | 119 |
| [Long transactions](long-transactions.md) among splits and errors | 96 |
| Statuses that say by type what holds a stream back | 90 |
| Named states, and comments that explain | 79 |
| Smaller fixes, and the sinks' wiring | 265 |
| The simplifications below | -357 |

### What was simplified

`deadcode` found nothing, nor did a search for fields that nobody reads. No long run of lines is repeated.
What could go was mostly a second implementation of something.

| Commit | What went | Lines |
|---|---|---|
| `420324f` | The scheduler's own pairing heap, for a B-tree, with other tidying of the slots | 190 |
| `7c20150` | The `safepoint` package, for a shared pointer to the next read, and a query whose answer no caller used | 69 |
| `fbc8854` | The log's own queue for turns at the disk. A gate already grants by rank within a limit | 40 |
| `bae8357` | A stand-in for a broken connection, and a second mutex | 31 |
| `9f2db10` | A second type for a refill's period, and three getters of the log | 19 |
| `8e62d68` | Two steps of the feed that legs no longer need | 8 |

`bae8357` also mends a fault that no test or scenario had shown. The pool took any two-way stream for urgent, and a leg had become one.
So all legs to a puller shared one connection, with its probes and its grants of slots.

### What had to stay

We hoped that starting each key where its readers need it had made some older ways of catching up needless. So each was switched off alone in `bae8357`, and its scenario run.
The machine was shared, at a load of 10 to 140 on 32 cores, so bytes and verdicts mean more than times. A figure is one run unless several are given. Sizes are estimates.

| Mechanism | Lines | Scenario | With it | Without |
|---|---|---|---|---|
| Refills | 750 | `flapping-consumer` | Passes | **Fails:** 37 s behind |
| | | [`flapping-past`](scenarios/flapping-past.yaml) | 76 MB of history | **Fails,** after 1,725 MB |
| Remembering that a consumer came back to the same debt | 90 | `flapping-many` | Passes | **Fails:** 52 s behind |
| Pieces keep in step | 75 | `flapping-consumer`, `flapping-small-disk` | Both pass | **Both fail:** 25 s behind |
| Looking up the shards of a node that came back empty | 30 | `node-back-before-failover` | Passes | **Fails:** 22 s behind |
| Reading a large shard in several slots | 85 | `few-large-shards` | 1.55 times the floor | **Fails:** 2.24 |
| Sharing reads of history at the slot | 150 | `laggards-together` at a quarter of its size | 93 MB of history | 93 MB |
| | | The same with a disk of 10 MiB | 421 MB | 929 MB |
| The slowest piece goes first | 25 | `flapping-many`, seven pairs | All pass | Six pass. Seed 38 failed at a load of 140, and passed at 9. More rows came twice in six |
| | | [`busy-consumer`](scenarios/busy-consumer.yaml) through a gateway: lag at 28, 38 and 48 s | 19, 14 and 7 s | 23, 16 and 9 s |
| A lower class for a hot standby's registrations | 110 | [`hot-node-loss`](scenarios/hot-node-loss.yaml): longest lag, and cold start | 7.6 s, 19 s | 10.4 s, 34 s |
| The index of locks and its reading ahead, against a Go map | 110 | `many-rows` at 400,000 a second: the puller's CPU | 33, 30, 30 s | 40, 36, 37 s |
| Reusing the log's blocks | 95 | `wide-rows` at 200,000 a second: the same | 46, 43, 49 s | 49, 46, 52 s |
| The feed's own HTTP/2 client, with 16 constants | 629 | [Five times Larkspur](pacing.md#without-it) | | Runs out of packets |

The first five fail a check. The next five fail none reliably, and stay for what they save. With the last, those would be about 1,100 lines, which is half of the miss.

Two more made no difference to the one scenario that we ran, and were kept on other grounds:

- **A leg's queue of marks** (`flapping-many`). With only the log's stamps, a slow consumer's watermark would wait for other subscriptions' shards in its slice. No scenario has that case.
- **Freeing a slot when a page's headers come** (`few-large-shards`). Its gain was [measured at real size](real-size.md), which we did not run again.

### What we got wrong

We expected to find about 1,200 lines of leftovers, and found under 400. Standbys, shedding and probe prices had been taken out cleanly by the commit that replaced them.
We also expected one way to catch up. The feed's catch-up, the log, key order and refills each serve a reader that the others serve badly, so [all four remain](range-progress.md#ways-to-catch-up).

`busy-consumer` showed one thing that was not traced. Read by the Go client, its lag falls to 14 s and rises to 22 s again before it catches up, on `c298870` too. Through a gateway it falls steadily.
