# A topic whose name collided with another's stalled every table

**Found by** an independent model-run test of sizes and limits.

**How it showed.** `shop_order.items` was created beside `shop.order_items`, and the sink retried for ever.

**Cause.** Kafka refuses names that differ only in `.` and `_`.

**Fix.** The second topic gets a hash after its name. Sharing the first would have given its readers another table's rows. With `auto-create-topic=false` the sink still asks for the first name.

**Cost.** None.

**Test.** `kafka.TestATopicWhoseNameCollidesGetsASecond`.
