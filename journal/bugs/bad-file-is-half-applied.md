# `apply` changes some subscriptions, and then fails at a bad file

**Found by** an independent model-run test of `apply`.

**How it showed.** One file took a prefix away, and a later one asked for another format in the same folder. `--dry-run` passed. The real run removed the prefix and then failed, as did each repeat.

**Cause.** An update's preview was code of its own, which only connected to the destination. It had none of the real command's refusals: another format, an archive that skips less, a hole, a snapshot at the same place, a move that needs rows.

**Fix.** [The preview is the command, run dry](../plans.md).

**Test.** `tables.TestAPlanIsWhatThenHappens`.
