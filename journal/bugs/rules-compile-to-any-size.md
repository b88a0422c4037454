# Regular expressions within the limits took gigabytes

**Found by** an independent model-run test of sizes and limits.

**How it showed.** A thousand rules like `shop./^tenant1_\pL{1,64}$/` took 1,636 MiB.

**Cause.** Only their text was limited.

**Fix.** `create` and `change` count the steps before compiling. Stored and imported rules are not refused, since they must open.

**What failed.** At first only each request's own rules were counted. An independent model-run test of the operator's tools then took a puller of 256 MiB to 1,045 with nine changes. The rules that a change keeps now count too.

**Cost.** None.

**Tests.** `filter.TestRulesThatWouldCompileToGigabytesAreRefused` and `admin.TestChangesCannotAddUpToRulesThatAreTooLarge`.
