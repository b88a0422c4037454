# A folder or a table refuses a subscription that is created afresh, as the manual prescribes for an old export

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The manual says to create a subscription afresh if its export is too old. A file or PostgreSQL sink refuses that until its place is emptied. The import's own hint was to try a later time.

**Cause.** A folder or a table belongs to one subscription's id, and the new one has another.

**Open,** because to take the place unasked is unsafe. Nothing is lost by the refusal, which names the remedy.

- The new subscription would clear the copy, so it must know that the owner is gone for good. The name does not show that: a staging cluster with the same names and a copied URI has it too.
- The step follows the loss of etcd, which leaves no tombstone. The witnesses then say only that another catalog was running that sink, just as they do of a cluster that is alive.
- A tombstone shows a delete here, which is also the last step of a move to another cluster.
- The place may hold what the store no longer has, which is why the export is too old: a folder's past changes, or the rows of keys that the new subscription does not follow. A chain that simply went on would also hide its gap from readers who keep every change.
- `9d9df55` refused too, and its manual promised that: "The table belongs to another subscription, even a deleted one of the same name", with `TRUNCATE` as the remedy, and "A place takes one subscription's files".

Letting a folder take a subscription of its owner's name was built, and dropped. In a trial with the owner still alive, the namesake put its rows into the owner's chain, and the owner went on after them.

Letting a PostgreSQL table take a later namesake, as `adopt=true` does, was built too. The table's half of the test below then passed. But in a trial with two clusters, a staging one created `orders` with the live one's URI, and got no error.
Its snapshot deleted all three of the live rows, and the live sink stopped. So it was dropped.

A Kafka sink now takes [a tombstone as proof](twin-store-inherits-old-topic.md) that a predecessor was of the same store. That was weighed here too, and not built. It does not show that the owner is gone, and the manual's step leaves none.

The ledger has since answered half of the first reason: it shows that a namesake of the same store is gone. That was weighed, and not built. A place does not record its store, so a staging store's namesake would still pass, and the fourth reason stands in any case.

An option that gives the operator's word would be no shorter than emptying the place, which gives it already.
The manual's step now says so, and the import's hint names its own remedies.

**Test.** `cli.TestAnImportThatIsTooOldIsGivenItsOwnRemedy`. `sinks.TestASubscriptionThatIsCreatedAfreshTakesItsFormerPlace` is expected to fail.
