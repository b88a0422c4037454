# One sink's clear took the changes of a sink with no snapshot out of a copy that they shared

**Found by** a model's reading of [the rule for heirs](clear-voids-heirs-rows.md).

**How it showed.** Two subscriptions delivered the same keys to one copy, and one had been created with `--snapshot=no`. The keys were removed from the other. Its clear deleted them, with the changes that the first had delivered, and each came back only when it was next written.

**Cause.** Such an heir got a later epoch, which saved its coming changes, but nothing repeated its earlier ones.

**Fix.** Only a scan can restore them, since their history is not held. But a receiver that keeps a copy for each subscription has lost nothing and has asked for no rows, and a sink cannot tell which kind it has.
So a change that would clear such a sink's keys is refused, and names both remedies: a rescan of that sink, or `--changes-only`, with which it gets only the epoch.
A seek, an import, a create or another heir's rescan may repeat a clear too, and must not be refused. The heir then gets the rows like any other.

That is the cost: in those cases a sink with no snapshot gets true rows that it did not ask for, and counts from then on as one that has had a snapshot.

Sparing the keys, or sending `clear_own` for them, was rejected. The giver's last rows may have the later epoch and the older value, and would then stay for good.

**Test.** `catalog.TestAChangeThatWouldClearAnothersChangesIsRefused`, `TestAClearThatIsRepeatedTakesNoChangesFromAnHeir` and `TestAnHeirThatTakesOnlyChangesGetsTheEpochAndNoRows`.
