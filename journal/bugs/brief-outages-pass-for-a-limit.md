# Brief, repeated outages held a webhook at one row for each request

**Found by** an independent model-run test of the clients and connectors. No release had it.

**How it showed.** For 5 s in every 25, a receiver answered 500 to requests with rows. The sink fell to 60 of 400 rows a second, and its lag passed three minutes.

**Cause.** Each outage lowered and prolonged [the suspected limit](webhook-never-learns-a-proxys-limit.md), though far larger batches had just passed.

**Fix.** No size is suspected that was accepted before the outage. At first that held for ten minutes, which [hid real limits](large-row-hides-webhook-limit.md).

**Test.** `webhook.TestOutagesThatKeepComingBackDoNotPassForALimit`.

[One rule for every sink's sizes](../size-limits.md) has replaced this fix, and passes its tests.
