# A partition that was loaded through an excluded table brings that table's hold along

**Found by** an independent model-run test of the fixes for exchanges. `f4bab5e9` is right here, since it held nothing back.

**How it shows.** The rules are `shop.*` and `!shop.stage`. `events` is loaded by an exchange with `stage`, and those rows are sent. That partition is later exchanged with `recent`, which was being sent. `recent` is then held back, and a replica drops it under fresh watermarks. `describe` names it, and `change --add-table` brings it back whole.

**Cause,** by reading. `recent` gets the id that `stage` had, and the lineage keeps an id's aliases while it is a partition.

**Fix.** [The allow-list](../allow-list.md) keeps nothing by descent. The first exchange stops the stream and asks. The second is between two listed tables, and passes.

**Test.** `tables.TestRowsThatWereSentBringNoHoldToTheirNextTable`.
