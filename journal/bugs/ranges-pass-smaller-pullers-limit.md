# A puller loaded subscriptions that were too large for it

**Found by** a model-run reading of the journal, and then shown on two pullers.

**How it showed** 100,000 prefixes of 210 bytes, created through a puller of 8 GiB, took one of 256 MiB to 272 MiB, with 212 MiB live. It would have done so at every start.

**Cause** Only the puller that took a create weighed it, and only against its own heap.

**Fix** Members publish their limits. A create, change or import is refused if the subscriptions would take over 10/16 of the smallest. A process that finds them larger than its whole heap exits before it joins, and names the limit that it needs; the gap between the two keeps a restart from being refused for what a create was allowed.

The weights are rounded up from two runs. 200,000 short ranges stayed at about 150 bytes each, and those long ones at once their keys, after a peak of five times. A process still reads the catalog before it weighs it, so one that is far too small may pass its limit once, as it exits.

**Test** `TestNoPullerIsGivenMoreRangesThanItsMemoryLimitHolds` and `TestASubscriptionMustFitTheSmallestPuller`.
