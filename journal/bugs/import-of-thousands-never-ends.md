# The import of 3,000 subscriptions timed out with nothing restored

**Found by** an independent model-run test of the operator's tools.

**How it showed** Each try ended after 15 s with no subscription, and left holds that slowed the next. With `--timeout 5m` it took 34 s.

**Cause** Every subscription got a provisional GC hold, and none was published, and so none released, until all stood. The placement server reads all holds at each write, so the cost went by the square. The command also had one fixed time for any amount of work.

**Fix** An import places one hold, at its lowest position. Afterwards it lists that among the keeper's earlier terms, so the rule that already releases those releases it, once the cluster's hold covers what came before. Each publication is conditional on the hold not having been swept.

Two simpler ways were dropped. Publishing in batches gives up "nothing is imported if history is lost". Naming the hold after the last subscription to be published fails if that one is deleted at once, or reaches the keeper's cache first.

The default timeout now grows with the request, and is longer for the commands whose work grows with the stored keys. A hung puller is therefore waited for longer there. An import must still end within the ten minutes after which its hold is swept.

**Test** `TestAnImportHasOneHoldUntilTheClustersCoversIt`, `TestAnImportWhoseHoldWasSweptPublishesNothing` and `TestTheDefaultTimeoutGrowsWithAnImport`.
