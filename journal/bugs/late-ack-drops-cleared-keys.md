# A late acknowledgement drops keys that a widened position has cleared

**Found by** an independent model-run test of [the fix for such positions](wide-position-clears-keys-not-owed.md). The loss is older than that fix.

**How it showed.** A plain consumer acknowledged each checkpoint a few seconds after it came. A few keys were rescanned and delivered, and at once 30,000 prefixes around them. The consumer got a second `Clear` for the first keys, and crashed. At its next watermark it had 402 of 800 rows.
It had all of them if the first rescan was acknowledged before the second began.

**Cause.** A widened position clears what the acknowledged one owes too (`Resumption.surelyOwed`). But an earlier checkpoint of the session may still be acknowledged, and pays those keys off. Within a session they are never owed again.

**Open.** No fix was tried, for lack of time: clearing too little leaves deleted rows in the copy, so it needs the model's check.
Left to try: keep in the position the edition up to which its keys were cleared, and clear only what the edits since then ask for.

Let the consumer acknowledge one scan before the next change of very many ranges, or else seek with a snapshot after such a crash.

**Test.** `catalog.TestAWidenedPositionClearsNoKeyThatALateAcknowledgementPaysOff` is expected to fail.
