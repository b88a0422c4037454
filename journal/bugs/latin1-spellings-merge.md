# Two spellings of a latin1 key became one row in MySQL

**Found by** a model's reading of the code.

**How it showed.** One row's key was the byte E9, and another's was `é` in UTF-8. The replica had one row, under a watermark, and a delete of either took it.

**Cause.** TiDB's `latin1` keeps whatever bytes its client sends. The sink reads valid UTF-8 as that, and other bytes as Latin-1, so both keys became `é`.

**Fix.** Each `latin1` column of a key has an invisible one beside it, which says how the row is spelled. A row of the other spelling is refused, with both named, and its delete spares the first.
Refusing every key that is not UTF-8 would have stopped sound tables whose clients all speak Latin-1. Holding both rows would have needed another primary key, and a rescan of every such table.

**Cost.** Such a table gains a column at the upgrade. A row from before that, or an adopted one, has no spelling until it is next written, so its twin could still overwrite it. `change --rescan-table` ends that, and `verify` finds a merged row.

**Test.** `test/replicas.TestRules`, "two spellings of a key are not taken for one row".
