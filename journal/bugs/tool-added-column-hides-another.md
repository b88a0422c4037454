# Withholding a column that a tool had added took another from earlier changes

**Found by** an independent model-run test of the fixes of [withholding](../rules-apply-forwards.md). It was never released.

**How it showed.** A table had once lost a column. pt-online-schema-change added `ssn`, and a consumer stood between its `ALTER` and its swap. After `!ssn`, the changes before the swap lacked `email`.

**Cause.** A narrowing [goes back by the ids that the tools give](model-finds-five-more.md), in case a tool has renamed the column. gh-ost keeps the original's ids, and pt-online-schema-change numbers them anew. Both were always tried, and `ssn` had the id that `email` has in the original.

**Fix.** A shadow table with an id that its original has given up was numbered anew. Otherwise one of gh-ost's has kept them.

**What cannot be known.** One `ALTER` before the position may have left a `_new` table that fits both. A renamed column then still hides each that it may have been, and the command says so.

**Test.** `view.TestANarrowingFindsTheColumnThatAToolHasRenamedAndNoOther`.
