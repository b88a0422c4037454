# A URI that an old puller sets in an upgrade goes back with an import

**Open.**

**Found by** an independent model-run test of [the guards of a restore](../restores.md).

**How it shows.** In a rolling upgrade from `5f0f7990`, a subscription gets any update at a new puller, and then `update --sink` at an old one. An import of an earlier export brings back the former URI, as it always did in that release. A replica or a file sink that has recorded its skips stops there.

**Cause.** The first update stores when the URI last changed. The old puller keeps that unknown field as it changes the URI, so the ledger takes the two URIs to be as old as each other.

**Left to try.** Store a digest of the URI beside its time, or store no time until the catalog has format 5.

**Test.** `subscription.TestAURIThatTheLastReleaseSetsInAnUpgradeIsTheLatest`, which is expected to fail.
