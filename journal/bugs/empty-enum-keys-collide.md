# A replica took an ENUM's empty member and its invalid value for one key

**Found by** a model-written SQL file.

**How it showed.** Both print as `''`. PostgreSQL kept one row for the two, and in MySQL deleting the invalid one deleted the other. A `SET` with an empty member did the same.

**Cause.** A replica found a row by its key's text.

**Fix.** MySQL is given the number wherever the text is ambiguous. Its `IN` misses rows if a list of tuples mixes numbers and texts, so such keys are compared column by column. All other members now go by name, so that one added at the replica shifts nothing. PostgreSQL has no second empty text, and refuses the row, as for [substitutes](substitute-merges-keys.md).

**Cost.** PostgreSQL refuses such a key even if its twin does not exist.

**Test.** `test/tables.TestReplicas`, "an empty member and an invalid one are two keys"; `test/replicas.TestRules`, "an empty member is a key of its own" and "members are found beside an invalid value" and "a member is written by its name".
