# Kafka got substitutes for invalid dates and text with no question

**Found by** an independent test of what the manual admits.

**How it showed** In Debezium `0000-00-00` could not be told from 1970-01-01.

**Cause** Only a key's columns were checked.

**Fix** Such a row is refused unless the URI has `substitute=true`, which `from-ticdc` writes for events. The row that an update mends, and a delete, always pass.

**Cost** Each text is scanned once more.

**Test** `TestAValueThatWouldBecomeAnotherIsRefusedUnlessTheURIAllowsThat`.
