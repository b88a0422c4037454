# Late consumers of large rows, on narrow links, make a healthy subscription fall behind

**Found by** an independent model-run test of the port's memory, with throttled connections. It is older than the other fixes for slow readers.

**How it showed.** Twelve plain consumers owed 40 rows of 5 MB, each on a link of 2 MB/s. A healthy consumer of other keys, with two rows of 600 KB a second, lagged by 49 s after 50. That was so at 256 MiB and at the default limit.

**Cause.** A message of over 512 KiB stands in line behind one of each other stream's, and a turn is for one message. Those consumers never stalled, so they never counted as [slow](earned-patience-starves-others.md).

**First fix.** A plain consumer is also slow once a large message has taken it over half a second while others wait for memory. The healthy lag is then 0.1 s at both limits.

**Cost.** The twelve together get about 4 MB/s at 256 MiB, and 23 at the default limit. A healthy consumer that takes as long over its own large messages has its turns with them.

**What that left.** At 256 MiB the healthy one still falls behind if the twelve have 12 MB/s each, and so take just under half a second. Go consumers count as slow only [once they have been closed for their link](go-consumer-on-slow-link-gets-no-row.md), and relays and gateways never do, since they serve many consumers.
Twelve late Go consumers on narrow links made it fall behind at the default limit of 2 GiB.
It falls behind too beside eighty consumers of 400 KB rows at 200 KB/s each, since only messages of over 512 KiB are timed.
A lower threshold would catch healthy consumers on a busy machine.

**Fix.** [Turns are fair by time](../frames.md), with no threshold. The healthy lag is 0.1 to 1 s in all four cases.

**Test.** `memory.TestSlowReadersHoldUpNoQuickOne`.
