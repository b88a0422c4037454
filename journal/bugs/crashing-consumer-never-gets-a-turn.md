# A consumer that crashed every three seconds never got a row

**Found by** the lab's `flapping-small-disk.yaml`, run after [a lease came to outlast a broken call](reset-frees-go-clients-lease.md).

**How it showed.** The consumer got no watermark for as long as it kept crashing, in four runs of four.

**Cause.** Each life renewed its lease while it waited for its predecessor's to lapse. So every successor waited five seconds, and none lived that long.

**Fix.** The client says which leases are waiting for their turn. Those get no time, and are taken again when the turn comes, which costs a takeover one round trip.

**Open.** Every second life now gets one or two seconds. That is progress, but the scenario's `recovered` check still fails, with a lag of 17 s where the last release passed.
The wait is the price of not taking a reset for a crash. Left to try: let a client ask for only as much time as its round trips need, so that a quick one's lease lapses in a second or two.

**Test.** `lease.TestNobodyWaitsForAConsumerThatCrashedBeforeItsTurn`. For what is left, `lease.TestAConsumerThatCrashesEveryThreeSecondsGetsATurnInEachLife` is expected to fail.
