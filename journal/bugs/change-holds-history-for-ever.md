# A run of changes held history for ever

**Found by** an independent model-run test of holds and limits.

**How it showed.** With `--hold-ttl 10s` and a change every 5 s, a subscription that nobody read held the GC safepoint for 52 s and more.

**Cause.** A position's age counted from the last acceptance, for the sake of seeks into the past. A change is an acceptance too.

**Fix.** It counts from the last create, seek or import.

**Cost.** Ten bytes in the head of a subscription that has been changed.

**Test.** `catalog.TestChangesHoldNoPositionPastItsAge`.
