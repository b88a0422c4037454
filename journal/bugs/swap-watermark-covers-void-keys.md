# After two sinks at one receiver swapped keys, a watermark covered rows that were void

**Found by** a model's reading of [the rule for heirs](clear-voids-heirs-rows.md).

**How it showed.** Each sink took keys from the other before it had delivered its own clear. The one with the earlier epoch sent its new keys' rows, and watermarks, while the other's clear voided those rows. The copy was right again a second or two later.

**Cause.** That sink's rescan waits for its own clear, and nothing held back its watermarks meanwhile. Nor did anything while a rescan kept failing.

**Fix.** A sink asks the catalog's cache at each flush whether it is owed a later epoch, and if so leaves the watermark out. It still acknowledges, so the rescan comes.
Holding back the stream's scan was weighed, but a stream is planned once, and the other sink's change may come after that. A watermark that was already on its way may still arrive after the clear.

**Test.** `sinks.TestPausedSinksSwapKeysAtOneReceiver` and `catalog.TestTwoSinksThatSwapKeysGetThemWithFewRescans`.
