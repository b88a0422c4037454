# `verify` did not say what it had passed over

**Found by** an independent model-run review of the known bugs, by reading.

**How it showed.** It called a copy equal without a word of rows that changed meanwhile, of documents that others had written, or of a mapping that cuts values.

**Cause.** Redis and OpenSearch cannot be held still, and the sink owns neither of the others.

**Fix.** The outcome lists each in `unchecked`. They do not fail it: a row that changes is written anew, and the others may be meant.

**Test.** `tables.TestOpenSearch/dotted`.
