# A poll or a read of history that the node lost was awaited for up to eight minutes

**Found by** the history check, in two of three runs of `--seed 22018 --subscriptions 1 --writers 3 --duration 60s --extras sinks,postgres,moves,skips,restores`. `9d9df55` has the same code.

**How it showed.** Long after the last fault, two pullers still waited for one shard's "catch-up scan (region_not_found)", with idle processors. Every subscription lagged, and `delivered` broke.
In another run, two reads of history took 56 and 74 s, and the second ended just as the writers stopped. No row was wrong.

**Cause.** That seed ends with a move of shards and, two seconds later, `silence_shards`: the node sends nothing more to the registrations that it has at that moment, as a node that has lost them would.
The move had the last shard polled, since it borders on the keys that begin with `r`, and had its first polls refused. The silence then hit a poll.

A catch-up that brings nothing is begun again after 5 s or so. It may only have been slow, so each further try gets minutes. Registrations count their *stalls* for that.
Polls and `backfill` counted *failures* of any kind, so a few refusals gave a lost read two to eight minutes. But a refusal says nothing of how long a scan takes, and it is just when shards move that both happen.
Even with no refusal, a read of history was given 30 s, which is all the time that a stream has to be fresh again.

Those two reads ended 61 and 122 s after the silence, which is the patience after one failure and after two. Both legs had begun later, so we infer that they had taken over refills which the silence had hit.
The writers had no part in it: the check stops them two minutes after the faults.

Our first guess was that live rows kept the read alive, since any message counts as a sign of life. A silenced registration gets none. The stand-in did as its fault says.

**Fix.** Polls, pages and reads of history get more patience only when the last has run out. A read of history first gets 15 s.

Reading that code showed one more such wait. A read that has enough withdraws its registration, and waits for the error that confirms it. If the message with its last row also had an error, no other came, and the read held its slot until its patience ended. It now looks at that message too.

**Cost.** A read of history that is quiet for between 15 and 30 s is begun once more, and then gets a minute.

Five more runs of that seed were fresh after 5 to 15 s. Whether the silence hits a read is chance, so the tests are the better proof.

**Tests.** `feed.TestOnlyStallsLengthenAPollsPatience`, `backfill.TestALostReadOfHistoryIsSoonBegunAgainAndASlowOneGetsThrough`, `backfill.TestRefusalsDoNotLengthenTheWaitForAHungPage` and `tikv.TestHistoryThatIsCutShortAwaitsNoSecondError`.
