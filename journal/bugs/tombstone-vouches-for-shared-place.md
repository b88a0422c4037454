# A tombstone vouched for a topic in which another sink had cleared the keys

**Found by** a model's test of imports into a shared topic, and an independent model-run test of the operator's tools.

**How it showed.** A subscription was exported and deleted. Another sink of its topic added its keys, and removed them again. The import sent no rows, so those stayed missing. So they did after a stand-in had cleared a receiver, and was deleted in mid-snapshot.

**Cause.** A tombstone shows that its own subscription told the copy nothing more. It knows nothing of other sinks.

**Fix.** For a topic or a receiver, it counts only if no other sink there has since followed or cleared those keys, or has left. One that has left cannot be asked, so sinks that are deleted together get their rows again.

**Test.** `catalog.TestATombstoneDoesNotVouchForAPlaceThatAnotherSinkHasCleared`.
