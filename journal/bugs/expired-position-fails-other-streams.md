# One subscription's expired position gave healthy streams `UNAVAILABLE`

**Found by** a reading of the code in an independent model-run test.

**How it would show.** A stream that opened after a puller's start ended with "cannot read TiDB's definitions", and had to try again.

**Cause.** One follower of the definitions serves all nearby positions. If the history of the oldest was gone, all who waited for it got that failure.

**Fix.** Those whose own position is later wait for the next follower, which begins later. That costs nothing.

**Test.** `tables.TestAnExpiredPositionFailsNobodyElse`.
