# A Python program was not told that its turn was over

**Found by** an independent model-run test of the Python client.

**How it showed.** A worker with `auto_ack=False` was frozen in a batch and replaced. It woke as a spare with its transaction open, and its successor waited for the locks for good.

**Cause.** The client swallowed `ABORTED` and asked anew. It also resumed from the last checkpoint that it had yielded, so a program that rolled back a longer batch at `opened` lost rows.

**Fix.** With `auto_ack=False` a lost turn raises `fairfeed.Error`, and any reconnect resumes from the last position given to `ack`. A new kind of event was the other option, but no released program would have handled it.

**Tests.** `test_a_caller_that_acknowledges_hears_that_its_turn_is_over` and `test_a_reconnect_brings_again_what_the_caller_has_not_acknowledged`.
