# In Kafka, a row that was left out took its key's next change with it

**Found by** an independent model-run test of the Kafka sink.

**How it showed** With `--previous-values`, four bad values gave eight dead letters. Two deleted keys stayed in the copy for good.

**Cause** A change was refused if its previous value did not fit the format, or made the record too large.

**Fix** Such a change goes without its previous value, and is marked. A webhook that refuses a row alone is offered it once more without that value. A clear's delete that does not fit is written as a bare tombstone.

**Test** `TestARowIsNotRefusedForItsPreviousValue`, and `TestADeleteGoesWithoutAPreviousValueThatTheReceiverRefuses` for webhooks.
