# A clear never got past aborted records that took longer than `write-timeout` to read

**Found by** an independent model-run test of the Kafka sink.

**How it showed** On a link of 500 KB a second every try ended in "no answer within 10s", though the broker sent throughout.

**Cause** The deadline and the bookmark moved only when the client returned records, and it drops aborted ones in silence.

**Fix** The sweep skips aborted transactions itself, so the bookmark moves with each batch. Every byte that arrives renews the deadline, since one batch may also take longer than that. The manual's advice to raise the timeout for slow brokers is gone.

**Test** `TestAClearGetsPastWhatTakesLongerThanTheTimeoutToRead`.

An independent check found the first reproduction's limit of 120 s impossible: its two parts need 125 s to read the topic over their link. One that measures its limit, and forbids failures, shows the bug on `9d9df55`, and not after the fix.
