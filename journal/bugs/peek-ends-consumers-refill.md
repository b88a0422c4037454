# A peek ended the consumer's refill

**Found by** a model's reading of the code, and then a test.

**How it showed.** A peek that began further back than a consumer's catch-up had the store read that consumer's debt again.

**Cause.** A reader has one refill, and was known by its subscription, part and slice alone.

**Fix.** Peeks count as another reader than the consumer.

**Open.** They still count as one among themselves, so a peek that begins further back ends another's refill, which then reads the store again. Nothing has been tried. Left to try: give each peek a name of its own, with a bound on their refills.

**Test.** `leg.TestAPeekLeavesTheConsumersRefillAlone`. For what is left, `leg.TestAPeekLeavesAnotherPeeksRefillAlone` is expected to fail.
