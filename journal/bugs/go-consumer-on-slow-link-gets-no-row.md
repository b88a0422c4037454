# A Go consumer on a slow link never got a large row

**Found by** an independent model-run test of the port's memory, with throttled connections.

**How it showed.** A Go consumer was alone at a puller of 256 MiB, on links of 1 MB/s, and owed 16 rows of 5 MB. In 60 s its connections were closed 70 times, and it got no row. So it was for twelve at the default limit.

**Cause.** Each of its legs is a call with a claim of its own, so they alone made memory short, and patience fell to 0.1 s. A write on such a link shows progress less often. Only plain consumers [earned more](steady-reader-evicted-for-its-own-claims.md).

**Fix.** A Go consumer earns it too, if it is closed in the midst of a write. One that has merely paused does not, since it loses nothing. The lone one now has all its rows after four closed connections, and the twelve after four each. At 250 KB/s it took eleven, and over a minute for the first row.

**Cost.** Its connections count as [slow](earned-patience-starves-others.md), with all the subscriptions that they carry. That can include a puller's, if a sink reads through them.

Peeks, and legs that a gateway or a puller relays, earn nothing. Their own links were not tested.

**Test.** `memory.TestReadersThatPauseOverLargeRowsAndComeBackGetPastThem`.
