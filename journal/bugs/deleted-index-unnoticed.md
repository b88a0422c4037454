# A deleted index went unnoticed while the watermark stood still

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** Behind a refused row, or with `--snapshot=no`, an idle table's index was never filled again.

**Cause.** The indexes were inspected only when a new watermark was shown.

**Fix.** They are also inspected every five seconds without one.

**Test.** `tables.TestOpenSearch/unvouched`.
