# `Subscribe` never returned if the list of keys took over 3 s to arrive

**Found by** an independent model-run test of the clients.

**How it showed.** 200,000 prefixes over 40 Mbit/s gave no row and no word in 60 s.

**Cause.** The answer to `Open` has all of the part's ranges. Each try had 3 s, and was repeated for ever.

**Fix.** A try lasts for as long as its answer is arriving; see [the same for legs](slow-link-stops-stream-for-good.md). `consume` says after 5 s that it is waiting.

Replies to other calls on the connection prolong a try too. That makes no hang: a puller that gives them is running, and bounds each of its own waits in `Open`.

**Test.** `client.TestAPlanThatIsSlowToCrossTheLinkArrives`.
