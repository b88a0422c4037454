# A column that could not be widened held back the table's others

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** A key of `VARCHAR(1000)` was too long for `utf8mb4`, and its row was rightly skipped. From then on sound rows were skipped too, if they needed another column widened.

**Cause.** The sink kept one obstacle for the whole table.

**Fix.** It keeps the refusal for each column. If several were refused together, it tries them one at a time.

**Cost.** In such a table, each further column takes its own attempt and rewrite.

**Test.** `test/replicas.TestRules`, "a column that cannot be widened holds back no other".
