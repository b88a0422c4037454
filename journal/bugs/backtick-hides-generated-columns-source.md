# A backtick in a string hid a generated column's source

**Found by** an independent model-run test of withholding.

**How it showed.** A stored column that wrapped the withheld `api-key` in backticks was sent.

**Cause.** Names were found without knowing strings, so a backtick in one inverted the quoting.

**Fix.** An expression is also read with strings, both with and without backslash escapes, since a definition does not say which it has. A name counts if any reading finds it.

**Test.** `view.TestAStringHidesNoNameOfAnExpression`.
