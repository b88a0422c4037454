# A change that the network had delayed undid a later one that changed nothing

**Found by** a model's reading of [the fix for late requests](late-seek-skips-changes.md), after a test had shown the same for a pause.

**How it showed.** `change --remove-prefix a` timed out, and its request was still on its way. `change --add-prefix a` then succeeded, since the keys were still followed. The first request arrived, and removed them.

**Cause.** A request is void once the epoch that it names has moved. A change that found nothing to do wrote nothing.

**Fix.** Such a change stores its time, and requests must name that in place of the epoch. Callers already take the value from the refusal, so no client has changed. It costs such a change one write to etcd, without which it fails.

Raising the epoch itself was rejected: every stream would begin again, and a script that repeats a change for an absent consumer would use up the edits that may be unacknowledged.
A create or an import that finds its subscription in place still writes nothing, so a delete that had timed out can follow it. Its consumers then get `NOT_FOUND`.

**Test.** `catalog.TestAChangeThatChangesNothingStillOvertakes`.
