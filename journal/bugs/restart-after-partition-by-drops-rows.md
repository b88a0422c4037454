# A table got another id, and no rows with it

**Found by** an independent model-run test of tables as a stream.

**How it showed.** A consumer applied the last step of `PARTITION BY`, and died before it acknowledged that. Its table was then empty under watermarks.

**Cause.** That step gives the table a new id and keeps its partitions, so it brought no rows. After the restart `Tables` lacked the new id, and the consumer dropped the table as it must.

**Fix.** Every change of a table's id empties it, and any partition that stays is scanned.

**Cost.** `PARTITION BY` scans its table twice.

**Test.** `schema.TestATableThatGetsAnotherIDBringsItsRows`.
