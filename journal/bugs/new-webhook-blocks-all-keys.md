# A webhook that had yet to acknowledge kept every new unnamed one out

**Found by** a test that created two webhooks, on different keys, one just after the other.

**Cause.** A sink's first snapshot begins by deleting its strays, which may be any keys. In Kafka that could race with another sink's rows, so the keys count as taken meanwhile. Since [all webhooks are one place](one-receiver-has-two-urls.md), a receiver that was down held them all.

**Fix.** A webhook's strays take no keys. Its receiver deletes only the rows that the same subscription wrote last, so there is no race. `update --sink` now waits for a real clear as `create` does.

**Test.** `catalog.TestAWebhookThatHasYetToAcknowledgeKeepsNoOtherFromItsKeys`.
