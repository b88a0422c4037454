# With the documented rights, a topic with a low limit jammed the sink on ordinary rows

**Found by** an independent model-run test of the Kafka sink.

**How it showed** At a limit of 256 KiB, every try failed with MESSAGE_TOO_LARGE for a batch of small rows. At 10 MB, a row of 2 MB was refused.

**Cause** Reading a topic's settings is a right of its own. Without it the sink assumed Kafka's default, and learned nothing from refusals.

**Fix** Without that right, the writer sends at most 1 MB before it waits for the brokers, and halves that after each refusal. A larger row goes alone, and is refused only once the brokers have refused one no larger. Demanding the right would have stopped sinks that work. The cost is a round trip for each megabyte, unless the right or `max-message-bytes` is given.

**Test** `TestALimitThatTheUserMayNotReadIsLearned`.
