# Spark read an added column's default as NULL

**Found by** an independent model-run test of what the manual admits.

**How it showed.** Rows from the same flush as an `ADD COLUMN … DEFAULT` had NULL.

**Cause.** The reader took a file's columns from its marker's definition, which may be later than the file.

**Fix.** The files of a marker that defines their table say which columns they have.

**Cost.** One read of a footer for each such file.

**Test.** `TestReadersGiveAnAddedColumnsDefaultToTheRowsOfItsOwnMarker`.
