# An online schema change gave a table its twin's condition too

**Found by** an independent model-run test of [the fixes for leaks](../lineage.md). Those fixes had caused it, and it was never released.

**How it showed.** Two tables had the same columns and a `--where` each. After gh-ost's steps on one, its replica was empty under a fresh watermark.

**Cause.** The shadow table looked like a copy of both, and kept both guesses for good.

**Fix.** A guess records whose copy it supposes. Once the table takes the name of that original, or of any look-alike that gives the name up in the same statement, the other guesses end, and the table is scanned under the rules that are left. That also mends a twin with no rules, which took the other's.

Dropping every guess when the new name has a rule was rejected: the original may itself have inherited some, and those would be lost.

Such a table has since been [held back](../held-tables.md) until the swap, and given no rules on a guess.

**Test.** `TestAShadowTableEndsWithOnlyItsOwnOriginalsRules`.
