# A message that took over 3 s to cross a link was sent again for ever

**Found by** an independent model-run test of the clients.

**How it showed.** At 10 Mbit/s, one row of 5 MiB never arrived, and nor did anything after it. The link stayed full. Small rows did the same below about 90 KB/s for each leg.

**Cause.** A leg was given up after 3 s with no whole message, and the next began that message again. A stream through a gateway, and `tail.py`, did so at 4 s.

**Fix.** gRPC shows only whole messages, so the client's connections now note when bytes last arrived, and a call is silent only if none do. Reads as small as a ping do not count.
On a connection that several legs share, the bytes could be another's, so they extend the limit only fourfold. The limit also doubles with each leg that is lost, until progress is brisk again; that covers slow uploads too. `tail.py` cannot see bytes, and only doubles.

That was not enough at 1.6 Mbit/s through a proxy. The puller's ping waited behind megabytes in the socket, and its keepalive closed the connection after 10 s. A connection that is receiving and has said nothing for 5 s now makes a small call.
A plain gRPC consumer behind such a proxy may still be dropped, unless its library sends something meanwhile.

The other limits were gone through. A probe's 400 ms grows while no puller answers, since over a long link a stream could never leave a dead puller. The fetch of a layout, and a lease call's first request, get twice what the last took.

The cost is that a leg which is stuck on a busy connection is noticed after 12 s, and not 3.

**Test.** `client.TestARowThatIsSlowToCrossTheLinkArrives`, `peers.TestAWatchdogJudgesACallByWhatArrives` and `TestAConnectionSpeaksWhileItWorksOffABacklog`, `merge.TestALegThatIsLostAgainAndAgainGetsLonger` and `TestALegLeavesADeadPullerForOneThatIsFarAway`, and `test.TestPythonConsumerOutlastsASlowLinkAndAFullEtcd`.
