# The audit of a slow webhook took a late request for a lost change

**Found by** the project's own `TestConformanceAtAwkwardDestinations`, in one run of many.

**How it showed.** "version 6 follows version 4", with no change lost. It passed eight times of eight alone.

**Cause.** By reading, since the run left no record. A batch that times out is sent again in smaller ones, under new ids, while the slow link still carries the first. It can then end after them, as the manual says.
The test's receiver restored the order of sending only by dropping repeated ids.

**Fix.** The test was wrong. Its receiver also drops a row that a request which began later has already brought, unless its connection was used again, and so the sender never gave it up. Sorting all requests by their beginning was rejected as less strict: it would hide a watermark that was sent before earlier rows were answered.

**Test.** `sinks.TestOnlyRowsThatALaterRequestHasBroughtAreKeptFromTheAudit`.
