# `LIKE` took one emoji for another

**Found by** an independent model-run test of withholding.

**How it showed.** Under `utf8mb4_unicode_ci`, `LIKE '🌍%'` also sent the rows that begin with 🔒.

**Cause.** That collation gives all characters above U+FFFF one weight. SQL's `=` uses the weight, and its `LIKE` the code.

**Fix.** `LIKE` compares those by code there. The random comparison with MySQL had two emoji among its words, and had never drawn the case.

**Test.** `TestConditionsPickTheRowsThatMySQLDoes` now always tries it, in each collation.
