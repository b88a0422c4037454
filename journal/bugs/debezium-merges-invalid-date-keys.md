# Dates that no calendar has gave different rows one key

**Found by** an independent model-run test of suspected bugs.

**How it showed.** Three rows with the keys 2024-04-00, 2024-05-00 and 1970-01-01 left one. Text that is not UTF-8 could merge with other text in the same way, and so could decimals in Kafka Connect.

**Cause.** Keys were written by the same lossy rules as other values.

**Fix.** A row with such a date or text in its key is refused. Another record key would not help Flink, which goes by the values.
`DECIMAL` and `BIGINT UNSIGNED` have Connect's `Decimal` as their schema, for which its converter takes a number (KIP-481). Connect was not run. Topics from before keep their keys' schemas, since compaction goes by the bytes.

**Cost.** Tables with such keys, which mostly worked, now stop the sink.

**Test.** `encoding.TestADateThatIsReplacedIsNoKey`, `kafka.TestARowWhoseKeyWouldBeAnothersIsRefusedUntilItIsMended` and `TestATopicOfTheFirstFormatKeepsItsKeys`.
