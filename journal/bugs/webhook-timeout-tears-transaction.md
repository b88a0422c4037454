# A late answer tore a webhook's transaction

**Found by** an independent model-run test of files and webhooks.

**How it showed.** A receiver took a request and answered after the timeout. It then applied 84 rows twice, and a transaction's tail as a whole one.

**Cause.** The same rows were cut into smaller requests, under higher numbers.

**Fix.** After a failure that leaves it unknown whether a request was taken, only the same body is repeated. Any other cut begins a new session.

**Cost.** Each such cut repeats the transactions since the last acknowledgement.

**Test.** `webhook.TestRowsThatMayHaveBeenTakenGetNoOtherNumberInTheirSession`.
