# A seek forgot a clear whose heir was still waiting for its rescan

**Found by** an independent model-run test of [the rule for heirs](clear-voids-heirs-rows.md).

**How it showed.** A paused sink had a clear of its own to deliver, so its new epoch was put off when another sink cleared keys that both had. The other was then sought. After its resume, the first one's rows of those keys stayed void, under its watermarks.

**Cause.** What an heir is owed follows from the giver's edits, and a new generation drops the clears that are acknowledged.

**Fix.** A seek first gives such heirs their rescan, as a delete and a move do. They need not wait, since one request cannot make two sinks outbid one another for ever.

**Test.** `catalog.TestASeekDoesNotForgetAClearWhoseHeirIsStillWaiting`.
