# A MariaDB that a test had killed could not recover

**Found by** repeated runs of `test/replicas`, in one of 24.

**How it showed.** "What may be acknowledged outlasts a crash" failed, because the server met a corrupted page as it restarted.

**Cause.** The lab's servers had no doublewrite buffer. We had assumed that only a loss of power tears a page, but `SIGKILL` can cut a write short too.

**Fix.** The buffer is on. Under heavy writes, 19 of 578 kills had left a server that could not start, and now none of 791 did.

**Cost.** None to users.

**Test.** That case, unchanged.
