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
| A long key gets a read of its own | `TestKeyThatOutgrowsTheDiskIsReadAgainOnlyInPart` |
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

The features are counted by whole files: refills 780 lines, the client's batches and leases 735, `r` keys and lost shards 250, running sinks 170, rolling snapshots 115,
refusing unfit stores 85 and changes in place 70. What they added to older files is under "all else". So even without them the data path has about 204 constants, and 2,100 more lines than it had.

Switching rules off found one needless constant, and two more were duplicates. Most of the rest are sizes and time-outs, and merging those would change what 500,000 shards do.
