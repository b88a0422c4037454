# After a timeout, a webhook sent the same body under a new id

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A batch whose last row was most of it got a 504, and came again byte for byte with another `webhook-id`. A receiver that drops repeats by id applied it twice.

**Cause.** The next batch was built for a smaller size, but a last row may pass that.

**Fix.** It also has fewer rows.

**Test.** `webhook.TestABatchThatTimedOutDoesNotComeAgainUnderAnotherID`.
