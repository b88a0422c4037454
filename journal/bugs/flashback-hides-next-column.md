# After a flashback, the next column was withheld in the place of an undone one

**Found by** an independent model-run test of imports, restores and flashbacks.

**How it showed.** Under `--columns '!ssn*'`, `ADD COLUMN ssn` was undone by a flashback. The next column to be added, `note`, never came.

**Cause.** The flashback took the table's last column id back too, so `note` got that of `ssn`. Aliases are kept by id, for good. That TiDB does so was inferred from its stored definitions.

**Fix.** An ordinary DDL that adds a column under an id with aliases records that this name is another column's. Ending the aliases when a column goes was not built, since a flashback can also bring a withheld column back.

**Cost.** A column that was added in history that is gone is withheld until a rule lists it. `describe` names it.

**Test.** `view.TestANewColumnWithAnUndoneOnesIDIsSentButNotOneThatAFlashbackBrings`.
