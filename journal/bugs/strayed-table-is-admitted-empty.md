# A table that had left the rules and come back was admitted with no rows

**Found by** an independent model-run test of withholding. It was never released.

**How it showed.** While the consumer was behind, a table that was not sent left the rules for tables and came back: by two renames, by gh-ost on a subtracted table, or by a drop and `RECOVER`. After `--add-table` it was empty, under watermarks.

**Cause.** The change owes the rows by their keys, and a stream forgets keys that leave the rules. The scan at their return was cancelled, since the table still waited then. The model takes a change's debt for paid.

**Fix.** If an id has left the rules before the command, the turn scans, as it does after a seek. A replay from before the position finds that too.

**Cost.** The command's other tables are then scanned at their turn as well.

**Test.** `view.TestATurnScansATableThatHasStrayedFromTheRules`.
