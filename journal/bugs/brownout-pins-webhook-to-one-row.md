# Outages that let a few requests through pinned a webhook to one row a request

**Found by** an independent model-run test of [the fix for a hidden limit](large-row-hides-webhook-limit.md), which brought it back. It is [an earlier bug](brief-outages-pass-for-a-limit.md) again, for an outage that is not total.

**To reproduce it**

1. Write 400 rows a second to the keys of a webhook sink.
2. For 15 s in every 25, have the receiver answer 500 to 95% of the requests that have rows, whatever their size. Let empty batches pass.
3. The sink falls to one row a request, and 11 to 40 rows a second, also while the receiver is well. Its lag passes 70 s. Nothing is lost.

It does not show if every request with rows fails in those 15 s.

**Cause.** The webhook spared the sizes of the latest run of successes, and assumed that nothing passes during an outage. One small batch that passed by luck began a new run. Each later failure then lowered the limit, which held for a time and not for a number of requests.

**Fix.** [One rule for every sink's sizes](../size-limits.md), under which a failure at a size that has worked ends the hold.

**Test.** `webhook.TestOutagesThatLetAFewRequestsThroughDoNotPassForALimit`.
