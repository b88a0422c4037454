# Behind an ingest pipeline, an OpenSearch archive moved no row

**Found by** an independent model-run test of the sinks.

**How it showed.** The indexes' template had a pipeline that set one field. At a rename no kept row moved, and the next table of the name overwrote them. Five columns passed, and fourteen failed.

**Cause.** A pipeline rewrites `_source` in the order of a hash. The sink looked for its two fields side by side, and took any other document for a stranger's.

**Fix.** The fields are found by name. The same question, what else lies between a write and `_source`, gave two more rules. A move passes no pipeline again, and an index whose `_source` leaves fields out stops the move, with a remedy. A `final_pipeline` cannot be passed by, and still runs twice.

**Tests.** `TestOpenSearch/piped` and `/partial`.
