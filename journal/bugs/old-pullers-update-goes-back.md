# A URI that an old puller set in an upgrade went back with an import

**Found by** an independent model-run test of [the guards of a restore](../restores.md). It was never released.

**How it showed.** In a rolling upgrade from `5f0f7990`, a subscription got any update at a new puller, and then `update --sink` at an old one. An import of an earlier export brought back the former URI.

**Cause.** The first update stored when the URI last changed. The old puller kept that unknown field as it changed the URI, so the ledger took the two URIs to be as old as each other.

**Fix.** That time is stored with the update as of which it holds, and counts only while no later update has set the sink or the copy. A digest of the URI would not do: a URI that is changed and changed back would pass for older than the one between.

**Test.** `subscription.TestAURIThatTheLastReleaseSetsInAnUpgradeIsTheLatest`.
