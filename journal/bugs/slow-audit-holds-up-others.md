# One replica's slow audit held up all the others in its process

**Found by** an independent model-run test of the audit.

**How it showed.** Four replicas had `--scan-rate` at 150 rows a second. Over two minutes after 1,600 rows in each were changed, none was reported.

**Cause.** A process audited one slice at a time, and a slice obeys its subscription's rate. A table that cannot be cut is one slice, so it could hold that turn for hours.

**Fix.** Audits run side by side, as far as the process has the memory of idle parts. They still begin only while no `verify` runs, and give way to one.

Smaller slices for a slow subscription were rejected, since they do nothing for a table that cannot be cut.

**Cost.** Each replica now gets the pace that its URI names, so a process with many spends more CPU on audits at once. With memory for only one comparison, they take turns as before.

**Test.** `sink.TestASlowAuditHoldsUpNoOther`. The run that first showed it was not kept, and was not repeated.
