# Adopting a table with a latin1 key emptied it

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** A table was adopted with a snapshot. It was truncated, and the values of the user's own column were lost. One that had been a replica before could not be adopted at all, with error 1060.

**Cause.** The sink adds [a column for the key's spelling](latin1-spellings-merge.md). It took that for a change of the definition, after which old rows may not fit, and never looked whether the table had one.

**Fix.** Those columns do not count as a change, and adoption keeps any that it finds.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "a latin1 key is adopted with its rows"; "a latin1 key is adopted again".
