# A hung consumer fired no alert once one puller had restarted

**Found by** an independent model-run test of the core.

**How it showed.** A Go consumer hung, and was called stalled. After one of three pullers restarted, its delay fell to 0 and the watermark's metrics vanished, so no rule on lag could fire.

**Cause.** A hung consumer does not open its leg again. With some keys unserved, the status rightly blames nobody, but it also gave no watermark at all.

**Fix.** Keys with no leg count in the watermark as far as they are acknowledged, as a silent puller's already did. `FairfeedConsumerLags` and `FairfeedWatermarkStuck` then fire. The reason still says only what is known: that the stream has not reached the pullers of some keys.

**Test.** `admin.TestKeysWithNoLegCountInTheWatermarkAsFarAsTheyAreAcknowledged`.
