# A peek ended the consumer's refill

**Found by** a model's reading of the code, and then a test.

**How it showed.** A peek that began further back than a consumer's catch-up, or another peek's, had the store read that one's debt again.

**Cause.** A reader has one refill, and was known by its subscription, part and slice alone.

**Fix.** Peeks count as another reader than the consumer. They have no names among themselves, so each of their legs also holds the refill that it is using.
Their refills are then no longer bounded by the number of subscriptions. So they may take only half of the 256 places, and give up their disk before any consumer's does.

**Tests.** `leg.TestAPeekLeavesTheConsumersRefillAlone` and `TestAPeekLeavesAnotherPeeksRefillAlone`; `refill.TestPeeksLeavePlacesForConsumers` and `TestAPeekTakesNoDiskFromAConsumer`.
