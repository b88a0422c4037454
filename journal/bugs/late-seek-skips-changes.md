# A seek took effect again after its command had returned

**Found by** an independent model-run test of streams and holds.

**How it showed.** A proxy delayed `seek --to now` and dropped the caller, whose retry succeeded. Two rows were written, the first request arrived, and no consumer ever got them.

**Cause.** The client repeats any call after `UNAVAILABLE`, and a seek named nothing that it was made against. A change, a delete and a move of a sink were alike.

**Fix.** Those requests can name the subscription's epoch, which is checked on arrival and again in the write. The Go client, and so the command and a gateway, always name it, and learn it from the first refusal. Each such request so takes one more round trip.

**Open.** A late pause, resume or rate still takes effect. Those do not move the epoch, lose nothing, and show in the status. Nothing has been tried. Left to try: let them name the revision of the subscription's settings.

**Test.** `test.TestATryThatArrivesLateChangesNothing` and `catalog.TestARequestThatWasOvertakenChangesNothing`. For what is left, `test.TestAPauseThatArrivesLateChangesNothing` is expected to fail.
