# A distant PostgreSQL lags 25 s when its sink moves

**Found by** an independent model-run test from public reports, when its script was played again on `f4bab5e9`.

**How it shows.** The server is 200 ms away, under 3,000 changes a second, and the puller is replaced. The lag peaks at 25 s, and is as before about 40 s after the move. So the sink keeps up, and no row is wrong.

**Cause.** The server's log of statements gives this, from one run of each on a crowded machine.

| | `9638e84` | Now |
|---|---|---|
| Usual lag | 3 to 6 s | 4 to 6 s |
| Until the new owner connects | 0.4 s | 5.1 s |
| Its claim of the table | 35 round trips, 7.1 s | 46 round trips, 9.4 s |
| Its first commit | 5.9 s | 6.6 s |
| Peak lag | 17 s | 25 s |

The script begins to look 15 s after the move, when `9638e84` had passed its peak. That is why it saw only 10 s there.
The claim's new statements look for progress to migrate, for lost marks and for waiting rows. The wait before it fits the [roll call](../roll-call.md) of a puller that has just started, and whose peer stops. With the peer left running, the wait was under a second and the peak 22 s.

**Fix.** A statement whose result nobody needs now travels with the next, and only those that carry rows are prepared. A new owner's first commit takes 24 round trips in place of 62, and a later one 6 in place of 11. The script was not played again.

**Test.** `TestANewOwnerCommitsWithin25RoundTrips`.
