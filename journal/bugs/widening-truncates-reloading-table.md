# A widening during a reload emptied the table

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** A reload brought the first Chinese character for a `latin1` column. The old rows went, and the user's own values with them.

**Cause.** Any change of a column made a reload drop the old rows, though every row fits a wider column.

**Fix.** The table is compared with what it would be without the new widenings. Those of an `ENUM` or a `SET` still count, since the narrow column may have garbled its members.

That alone would have left stale rows for good. They are marked by a hash of the key's bytes, and `é` has other bytes once widened. So a widened key is hashed as Latin-1 wherever that can hold it, which also keeps the released marks valid.

The test of that showed a third bug: a key lost its spelling column when it was widened, so that its two spellings could merge again. The source's character set now decides whether it has one.

**Cost.** A reload converts each widened `latin1` key to hash it. That was not measured.

**Test.** `test/replicas.TestRules`, "a reload that widens a key keeps its rows, and sweeps the stale ones"; "a widened key still tells its spellings apart".
