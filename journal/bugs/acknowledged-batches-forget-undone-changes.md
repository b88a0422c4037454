# Batches that resumed from an acknowledgement left out changes that their copy had lost

**Found by** a model's reading of the code, beside [another fix](add-table-repeats-batches.md). A test then showed it.

**How it showed.** After `change --parts --changes-only`, a new part took the copy back behind an `ADD COLUMN`, passed that again, and restarted with `Positions` but no position of its own. The column kept its default where a former part had stored values.

**Cause.** The note of which changes must come again was read only from the position that the stream was given, and from earlier divisions' in `Positions`.

**Fix.** The part's own positions there count too.

**Cost.** None.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL` in `test/tables`.
