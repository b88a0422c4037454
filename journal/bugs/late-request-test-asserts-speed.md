# A test's `create` had one second to reach a webhook

**Found by** the project's own `TestOperating/a_late_request_does_no_harm`, in one run of many.

**How it showed.** `create` was refused with "no answer within 1s" from a receiver in the test's own process.

**Cause.** The test sets `timeout=1s` so that the sink gives up on a request that is held. `create` checks the destination under the same timeout, so the set-up asserted a speed. That the machine stalled is a guess; the run was not traced.

**Fix.** The test repeats its `create` until it is accepted, as those of awkward destinations do. What it asserts is unchanged.

**Test.** The same.
