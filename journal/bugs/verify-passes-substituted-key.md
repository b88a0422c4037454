# `verify` passed a key that `f4bab5e9` had substituted

**Found by** a model's reading of the code, and then by a test on PostgreSQL.

**How it showed.** A row under the key `-infinity` counted as equal to the store's under `2024-04-00`, so the `verify --repair` that the changelog advises did nothing.

**Cause.** `verify` gave every value its substitute, even in a key, where the sink no longer does.

**Fix.** Such a key matches no row. Its row is reported as missing, and the substitute as extra. A repair then reloads the table, and the row is refused like any other with that key.

**Cost.** None.

**Test.** `TestRules`, "a substitute does not pass for a key that it may not stand for".
