# An import, or a start in the past, passed a loss that the pullers had seen

**Found by** an independent model-run test of the operator's tools, and one of the core.

**How it showed.** An unsafe recovery failed the subscriptions of two shards, which were then split. A deleted subscription's export was imported, and went on with 20 rows where the store had 16. A `create --start` or a seek to before the recovery also reached a watermark, without the lost changes.

**Cause.** A loss was recorded only by its shard's id, and commands compared that with the id of their own time.

**Fix.** [The record](../restores.md#losses) has the keys and the time. An import fails for a later one, and a start before one is refused with `OUT_OF_RANGE`.

**Cost.** A start in the past asks PD for its keys' shards. A loss that is first found then counts as of then.

**Test.** `catalog.TestAnImportKnowsOfALossWhoseShardHasBeenSplit` and `TestNothingStartsBeforeALossOfItsKeys`.
