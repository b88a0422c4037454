# An export from before a seek hid a takeover from a consumer with no position

**Found by** an independent model-run test of [the fix that remembers takeovers](later-change-hides-takeover.md). The fault is older than that fix.

**How it showed.** After an export came a seek, a takeover, a delete and the import. The displaced consumer reconnected with its session alone, and was told to subscribe again. By the manual it would so displace its successor. Nothing was lost.

**Cause.** A session does not say which generation and parts it knew. It was taken to be of the first ones if the subscription had those, but the import had set both back.

**Fix.** The records of ended sessions count too. If one is of a later generation or division, the answer is as after any seek: a takeover cannot be ruled out, so the consumer stays stopped.

**Cost.** The successor gets the same answer, if it too sends no position.

**Test.** `leg.TestAnExportFromBeforeASeekHidesNoTakeoverSince`.
