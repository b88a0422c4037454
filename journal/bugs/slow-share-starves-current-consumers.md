# Consumers that had kept up fall behind once they count as slow

**Found by** an independent model-run test of [the fix for slow links](slow-links-starve-others.md), which brought it.

**How it showed.** At a puller of 256 MiB, twelve current plain consumers followed one row of 5 MB each 4 s, on links of 4 MB/s each. They got 8 MB/s together in place of 15, and their lag grew by half a second a second. Nobody else was reading. Sixty on links of 1 MB/s fell behind at the default limit.

**Cause.** Each row took them over half a second, so all counted as slow. They were kept to half of each budget while the other half lay idle, and their own waiting kept them slow.

**First fix.** That half is kept free only for a minute after someone has taken a large message promptly, or has read with earned patience. Otherwise an eighth is. The twelve get 15 MB/s again, and lag by about 2 s at most. The sixty keep up, with lags of up to 15 s as before.

We did not simply stop counting them as slow while they are alone. A healthy consumer that then arrived would wait behind every one of them.

**Cost.** After such a minute, a healthy consumer's first message waits for one of theirs to finish if it needs over an eighth of the budget.

**What that left.** Two forms. Both follow from the code, and were not run on real processes.

- Add to the twelve a fast consumer of messages over 512 KiB, a Go consumer, a relay or a gateway that carries such messages, or a consumer that was closed. They then get half again, however little it needs.
- A fast consumer still counts as slow if it is [closed twice](one-pause-starves-fast-consumer.md) within five minutes, or pauses for over half a second on a large message while memory is short and is not closed. Its next four wait in line with the slow ones'.

The earlier fix was kept, since without it late consumers delay *other* subscriptions at the default limit.

**Fix.** [Turns are fair by time](../frames.md), in place of both the halves and the probation. Slow readers always have two thirds of the room, whoever else reads. That was checked with a simulated clock, and not on real processes.

**Test.** `memory.TestCurrentReadersOnSlowLinksKeepUpBesideAQuickOne`.
