# With tokens, no narrowed sink ever delivered

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** Under `--access-file`, a sink with `--columns`, `--where` or `--keys-only` of tables stayed `starting`.

**Cause.** Such a stream is read through `Subscribe`, which the role `peer` could not call.

**Fix.** It can, for a subscription that has a sink. It could read every leg already, so it gains no data. [The silence](refused-stream-is-retried-in-silence.md) was a bug of its own.

**Test.** `TestAConsumersTokenReadsNoLegOfANarrowedSubscription`.
