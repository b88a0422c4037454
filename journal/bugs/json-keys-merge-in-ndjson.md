# NDJSON with `key-format=json` changed keys, so the readers' rule gave a wrong copy

**Found by** an independent model-run test of the file and table sinks.

**How it showed** A removed row stayed, since its key no longer lay in the clear's range. A living row was lost to the delete of a key that differed only in spaces.

**Cause** Keys were compacted like values, for files, webhooks and Debezium's envelopes.

**Fix** A key keeps its spaces unless they break the line, and a key that has any also comes in base64 as `key_bytes`, since parsers drop them. Refusing such keys would have stopped every sink whose keys come from Python's `json.dumps`.

**Test** `TestEncodings`.
