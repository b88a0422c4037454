# A Python program that rolled back at `opened` lost rows at a change

**Found by** an independent model-run test of [the fix for reconnects](python-hides-lost-turn.md).

**How it showed.** A program that commits every 20 rows had 10 open at a `change --add-table`. It rolled them back, as the manual says, and they never came again.

**Cause.** The fix covered the client's own reconnects. After a change the puller opens again within the stream, from the last checkpoint that it sent.

**Fix.** If that checkpoint is not acknowledged, the client reconnects from the one that is. A puller also opens again with no change, at a time that its plan names. Reconnecting would meet that time for ever, so the program gets a `rewind` there, and keeps its work.

**Test.** `test_no_opened_event_lies_beyond_the_last_acknowledgement`.
