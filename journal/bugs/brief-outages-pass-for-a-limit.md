# Brief, repeated outages held a webhook at one row for each request

**Found by** an independent model-run test of the clients and connectors. No release had it.

**How it showed.** For 5 s in every 25, a receiver answered 500 to requests with rows. The sink fell to 60 of 400 rows a second, and its lag passed three minutes.

**Cause.** Each outage lowered and prolonged [the suspected limit](webhook-never-learns-a-proxys-limit.md), though far larger batches had just passed.

**Fix.** No size is suspected that has been accepted in the last ten minutes.

**Cost.** A proxy's limit that is lowered under a running sink is learned up to ten minutes late. Until then each failure only cuts the pace.

**Test.** `webhook.TestOutagesThatKeepComingBackDoNotPassForALimit`.
