# A sink gave an earlier epoch's watermark under a later one

**Found by** the work on [a Kafka copy's wholeness](kafka-copy-whole-too-soon.md), and separately by the history check.

**How it showed.** Just after keys were added, a webhook or a topic got a watermark under the new epoch, before any of their rows. That broke `replica` in 7 of 36 even seeds on `2449b04`, and in none of 50 odd ones on `ddc2ffd`. No release had it in that form.

**Cause.** A sink kept its last watermark when it entered an epoch. That was mostly harmless, since it had been sent already. [Withholding it from an outdated epoch](swap-watermark-covers-void-keys.md) left it to be sent under the next.

**Fix.** Entering an epoch forgets the watermark.

**Test.** `sink.TestNoWatermarkIsCarriedIntoALaterEpoch`, and [the seeds again](../history-runs.md#seeds).
