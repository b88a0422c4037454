# A late `Ack` landed after a reconnection with no position, and rows were lost

**Found by** an independent model-run test of the clients.

**How it showed.** An `Ack` of a whole snapshot was held up. Its consumer reconnected with its session alone, got `Clear`, and crashed in mid-scan after the `Ack` had landed. It had 101 rows of 2,000 for good.

**Cause.** A stream that starts at the acknowledged position goes back behind positions that its consumer has had. A takeover fences those first, and a reconnection did not.

**Fix.** A reconnection with no position gets the next session, and reads the acknowledgement after that. It costs a write to etcd.

A plain takeover would have stopped a consumer whose answer was lost, since its retry names a session that is over. So the catalog remembers which session was renewed, and a repeat joins the new one.
A mark in the stored position, with no new session, was rejected: a late copy of the request would have moved the mark, and voided the live stream's acknowledgements in silence.

**Test.** `leg.TestAStreamThatGoesBackToTheAcknowledgementFencesThoseOnTheirWay`.
