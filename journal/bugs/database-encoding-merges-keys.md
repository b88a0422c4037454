# In a database in EUC_JP, two keys shared a row

**Found by** an independent model-run test of the clients and sinks.

**How it showed.** With `key-format=text`, a delete of a key with U+00A6 removed the row of one with U+FFE4, under a current watermark. Values changed likewise.

**Cause.** The server converts the sink's UTF-8, and maps both to one character. The check of a table's shape did not look at the encoding.

**Fix.** The formats `text` and `json` are refused in a multi-byte encoding other than UTF8. A single-byte one refuses the characters that it lacks. Refusing only the rows that change was rejected: every delete would need the same test, and the table may already hold merged rows.

**Cost.** Such a sink stops at the upgrade, even if all its data is ASCII, and must be moved.

**Test.** `TestAnEncodingThatMergesCharactersTakesOnlyBytes`.
