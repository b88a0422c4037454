# A Debezium topic could not keep its former schema

**Found by** an independent model-run test of the upgrade. No release had it.

**How it showed.** The upgrade gives a `BIGINT UNSIGNED` the schema `Decimal`. The changelog's step for keeping `int64`, the mode `long`, was refused for the existing topic.

**Cause.** That mode also wraps values from 2^63 on, which would give those rows second keys. So it counts as another encoding.

**Fix.** A subscription that is given `long` once it has topics keeps their keys and payloads, and changes only its values' schemas. Those are the records of `f4bab5e9`. Kafka Connect should wrap such a number itself, which was not tried.
Simply allowing the change was rejected: a delete would miss its row in any reader that goes by the digits.

**Limit.** A subscription that is created with `long` still wraps, and so is refused those topics. Create it without, and then `update` it.

**Test.** `kafka.TestATopicThatHasEveryDigitTakesTheSchemasOfTheModeLong`.
