# A swap to another key emptied a table in Redis for its reload

**Found by** an independent model-run check of the sinks' copies under random commands.

**How it showed.** A table was swapped for one with a key of two columns. All its rows went at once, and returned with the scan.

**Cause.** Old rows waited only if the same place was reloaded, and a place has one `*` for each column of the key.

**Fix.** A sweep also waits for the table of the same name.

**Test.** `tables.TestRedis/rekeyed`.
