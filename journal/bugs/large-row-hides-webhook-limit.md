# One large row hid a webhook's limit for ten minutes

**Found by** an independent model-run test of the sinks' fixes. No release had it.

**How it showed.** A receiver answered 500 to more than 25 rows. After it had taken one row of 100 KB, the sink sent 15 of 600 rows a second. So it did after a proxy's limit was lowered.

**Cause.** [An earlier fix](brief-outages-pass-for-a-limit.md) suspected no size that had passed in ten minutes, whatever its number of rows and whatever had happened since.

**Fix.** A batch is spared only if as many bytes and as many rows passed in the latest run of successes. Nothing passes during an outage, so that run outlasts it. Under a real limit smaller batches pass, and begin a new one.

**Cost.** A receiver that recovers for only a few requests in mid-outage [gets small batches](brownout-pins-webhook-to-one-row.md) until the suspicion lapses.

**Test.** `webhook.TestWhatOncePassedDoesNotHideALimit`.

[One rule for every sink's sizes](../size-limits.md) has replaced this fix, and passes its tests.
