# At a webhook that limits its rate, a bad row was never refused

**Found by** an independent model-run test of [the fix that widened it](good-row-refused-as-receiver-recovers.md).

**How it showed.** A receiver took two or three requests a second, and answered 429 to the others. One bad row was retried for ever, and nothing later came.

**Cause.** Blaming a row took four requests back to back, and any other answer began that again. Before that fix it took two, so a limit of one did the same.

**Fix.** The first blame is kept until the receiver refuses an empty batch too. An empty batch that is throttled is sent again once the receiver allows.
The same test then showed it behind a limit that answers 503. So an empty batch that fails in any other way is tried twelve more times, over about 40 s. With five, a limit of ten requests a minute still gave every turn to the row, whose pauses were longer (`TestABadRowIsFoundAtAReceiverThatTakesFewRequestsAMinute`). Not for ever: the row must get its turn again, in case the receiver now takes it.

**Test.** `webhook.TestABadRowIsFoundAtAReceiverThatLimitsItsRate`.
