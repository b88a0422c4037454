# A puller that was refused for a duplicate address stopped the running one's sinks for good

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A second puller was started with the same `--advertise-addr`, and exited with the documented error. The first then said "no process runs sinks" until it was restarted.

**Cause.** The twin put the roster's record on its own lease, and revoked that on exit. The running process wrote its record again only when its parts changed.

**Fix.** A process that sees the roster without itself writes its record again.

**Test.** `roster.TestAProcessIsListedAgainAfterATwinHasLeft`.
