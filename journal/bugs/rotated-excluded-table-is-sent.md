# An excluded table that was rotated with a spare was sent

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** With `RENAME cards TO cards_N, cards_next TO cards` and a new spare each time, the third `cards_N` came whole.

**Cause.** The spare's name, a twin's, had ended its hold for good. The hold that it got as `cards` was merged with that one.

**Fix.** No hold has ended under an excluded name, and only names that a table has had since it was last held back count.

**Cost.** None.

**Test.** `view.TestWhatEndsAHold` (`rotated`, `copy of a spare`, `swapped back`).
