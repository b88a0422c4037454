# The wider rule protected less

**Found by** a review of the manual, and shown by an independent model-run test of withholding.

**How it showed.** `!shop.cards*` sent pt-online-schema-change's `_cards_new`, and `--columns '!password'` a copy with another name for that column.

**Cause.** Only a rule about one particular table made a subscription keep a list.

**Fix.** Every `!` rule withholds, and so does every rule that leaves out columns or rows. Pullers give a stored subscription its list, with `--new-tables '*.*'`.

**Cost.** Such subscriptions pass through one puller, and stop at a rename or an exchange from outside. `-` leaves tables out with neither.

**Test.** `view.TestWhatAStreamDoesWithNoFurtherCommand` and `tables.TestRulesOfTheLastReleaseGetAList`.
