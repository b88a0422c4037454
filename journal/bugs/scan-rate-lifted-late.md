# A higher scan rate did not reach the legs that were waiting

**Found by** reading the code, after a model-run test under load suspected it.

**How it showed.** Only in a test. With a rate of 1, each leg books its next row a second after the last leg's, so 128 legs wait two minutes, whatever the rate is by then.

**Cause.** A leg slept until the time that it had booked, and new bookings queued behind the old.

**Fix.** A booking holds only under the limit for which it was made. A leg that finds another limit books again.

**Test.** `leg.TestANewScanRateAppliesAtOnce`.
