# The command that withheld values published them once more in Kafka

**Found by** an independent test of withholding.

**How it showed** Each row's delete had the withheld column.

**Cause** A purge made its deletes from the topic's old records.

**Fix** They have only the key's values if the rules have narrowed the table. So do an archive's and those of former events, whose rows may be from before any rule.

**Cost** A reader that finds rows of a table with no key by their values must go by the record's key.

**Test** `TestADeleteRepeatsNoValueThatIsNowWithheld`.
