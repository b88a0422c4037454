# A consumer on a slow link is ended again and again while quick ones keep memory short

**Found by** a test that had been dropped with the old guard of memory, once it was [put back](../checks-reviewed.md#the-checks-that-were-restored). It has been shown only on the guard, and not with real processes.

**How it showed.** A Go consumer's link takes 3 s for a write. Beside eight legs that take their 5 MB rows in 50 or 150 ms, at 256 MiB, it was ended five times of five, in each of 20 runs. No row is lost.

**Cause.** A consumer that comes back earns time, but at most 16 turns of the quickest stream that waits. That held even where the waiter would have fitted beside it.

**First fix.** Such consumers go at their own pace in up to a third of what a room gives in turn, as long as every claim in line fits beside them. That is about 7 MB at 256 MiB. The oldest holders have it first. 100 runs of 100 pass.

**Cost.** Quick readers can lack that third for up to 16 s at a time.

**Second fix.** If its row was larger than that third, or another's did not fit beside it, it was still ended for as long as quick readers waited.
It now gets a long turn, of up to 16 s for a write, and such turns take at most a ninth of a room's time. Only a consumer that has come back, and whose connection is in the midst of a write, gets one.
One that has merely stopped reading does not, which would be [the opposite bug](earned-patience-starves-others.md).

**Its cost.** Quick readers of rows that are too large for the reserve wait for that turn. Ordinary messages pass it.

| Not built | Why |
|---|---|
| Let its message overdraw the room while the heap has space | It starves again once the heap is full, which is when rooms are short |
| Put its message on the disk | gRPC holds a plain consumer's message, so this would serve only legs |

**Tests.** `memory.TestAGoConsumerOnASlowLinkComesBackAndIsGivenTime`, `TestAGoConsumerOnASlowLinkGetsARowThatFillsTheRoomBesideQuickOnes` and `TestLongTurnsLeaveQuickReadersMostOfTheTime`.
