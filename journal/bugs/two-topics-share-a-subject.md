# Two topics shared their subjects in Avro

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** `shop.order_items` and `shop_order.items` stopped the sink with an incompatible schema.

**Cause** The broker was left to refuse the second name. It takes both from one request, and was asked only after the registry.

**Fix** The sink compares the names first.

**Test** `TestTopicsThatWouldShareASubjectAreToldApart`.
