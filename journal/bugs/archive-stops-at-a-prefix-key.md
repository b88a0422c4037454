# An archive stopped at a kept row's prefix, or at an adopted unique key

**Found by** an independent model-run test of the replicas, as a lead.

**How it showed.** MySQL refused a row whose key began as a kept row's did. PostgreSQL refused one with a kept row's value in the second unique key of an adopted table.

**Cause.** Rivals were sought only in indexes over whole columns. An adopted unique index with another name passed for a reader's own.

**Fix.** A kept row with the same prefix gives way. An adopted index that the source has, and an archive's must not be unique, becomes a plain one.

**Cost.** Each such prefix may read the whole table.

**Test.** `test/replicas.TestRules`, "a later row replaces the kept one whose prefix it shares in the key", and "an adopted table loses the unique keys that a kept row could break".
