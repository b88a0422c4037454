# A column that was renamed in an unfollowed shadow table got out

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md).

**How it showed.** With `--table shop.users --columns '!ssn'`, gh-ost's steps renamed the column, and its values were sent.

**Cause.** A seek and a stream's start carried columns' former names over to a table that took another's name. A running stream did not.

**Fix.** It does too. Columns are matched by name, and the rest by id, so an unrelated table that is swapped in can have a column withheld. `describe` names it.

**Test.** `TestATableThatIsSwappedInKeepsItsRenamedColumnOut`.
