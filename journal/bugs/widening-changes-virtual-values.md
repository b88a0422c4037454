# Widening a column changed the virtual columns that read it

**Found by** an independent model-run test of what the manual admits.

**How it showed.** `field(code, b, c)` and `code = cast(b AS CHAR)` had other values than at the source, and `verify` said "equals".

**Cause.** The winning collation was worked out from columns alone, and for every function alike.

**Fix.** If a widened column meets another text in a form with no known rule, the virtual column or index is left out, and the status says so.

**Test.** `test/replicas.TestRules`, "a form with no known rule is left out, with what reads it".
