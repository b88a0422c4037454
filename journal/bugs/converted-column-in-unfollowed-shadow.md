# A column that was renamed and converted in an unfollowed shadow table got out

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** Under `--table shop.users --columns '!ssn'`, an online `CHANGE ssn tax_id` with a new type sent the values.

**Cause.** A column that went was paired with those that came only within one table.

**Fix.** They are also paired between a table and one that is swapped in for it from outside the rules. If the swap takes two statements, the lineage says which table last had the name. The two must share a column outside the key: at first any namesake counted, and the test of random DDL showed an unrelated table losing a column.

**Cost.** If such a change drops a withheld column and adds another, that one stays out until it is listed. `describe` names it.

**Test.** `view.TestWhatEndsAHold` (`converted`, `renamed column`), and `tables.TestWhatIsWithheldStaysSo` (`unfollowed`).
