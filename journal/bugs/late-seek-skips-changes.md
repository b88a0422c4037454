# A seek took effect again after its command had returned

**Found by** an independent model-run test of streams and holds.

**How it showed.** A proxy delayed `seek --to now` and dropped the caller, whose retry succeeded. Two rows were written, the first request arrived, and no consumer ever got them.

**Cause.** The client repeats any call after `UNAVAILABLE`, and a seek named nothing that it was made against. A change, a delete and a move of a sink were alike.

**Fix.** Those requests can name the subscription's epoch, which is checked on arrival and again in the write. The Go client, and so the command and a gateway, always name it, and learn it from the first refusal. Each such request so takes one more round trip.

A late pause, resume, rate or sink's address still took effect, since those move no epoch. Every update now names the revision of the settings in the same way. Raising the epoch for them would have needed the store, without which a pause must work.
An update that changed nothing, such as a resume of a running subscription, did not void a late one, as an independent model-run test of this fix found. Every update now moves the revision.
[A change that changed nothing](late-change-undoes-empty-one.md) had the same fault.

**Test.** `catalog.TestAnUpdateThatChangesNothingStillOvertakes`; `test.TestATryThatArrivesLateChangesNothing` and `TestAPauseThatArrivesLateChangesNothing`; `catalog.TestARequestThatWasOvertakenChangesNothing` and `TestAnUpdateThatWasOvertakenChangesNothing`.
