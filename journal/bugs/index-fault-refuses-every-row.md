# OpenSearch refused every row for a fault of the index

**Found by** an independent model-run review of the design, by reading, and then an independent model-run test of Redis and OpenSearch.

**How it showed.** A backup was restored under another name, with its aliases. Every change became a dead letter, and a truncation emptied the backup.

**Cause.** Any `illegal_argument_exception` counted as the row's fault, also that of an alias with two indexes. Sweeps deleted through that alias.

**Fix.** Only the reasons that are known to be a document's refuse it. Any other fails the turn, and the next owner makes a new alias. A sweep names its index.

**Test.** `tables.TestOpenSearch/beside`.
