# Regular expressions within the limits took gigabytes

**Found by** an independent model-run test of sizes and limits.

**How it showed.** A thousand rules like `shop./^tenant1_\pL{1,64}$/` took 1,636 MiB.

**Cause.** Only their text was limited.

**Fix.** `create` and `change` count the steps before compiling. Stored and imported rules are not checked, since they must open, and several changes can add up.

**Cost.** None.

**Test.** `filter.TestRulesThatWouldCompileToGigabytesAreRefused`.
