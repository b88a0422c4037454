# An OpenSearch archive stalled for good at the rename of a table with wide rows

**Found by** an independent model-run test of the sinks.

**How it showed.** With rows of 80 kB and a server that took 3 MB/s, no table had a watermark after a rename. A mirror passed.

**Cause.** A move wrote each page's 500 rows within the timeout of the request that read them, and each try began at the first row. Its requests also had a fixed size, so a limit below that would have failed each try.

**Fix.** The timeout of an answer that is streamed runs only while the client waits for the server, which helps `verify` too. A move's requests follow the sink's pace.

Dividing a request that has timed out, within the same turn, was rejected. Its deletes could land late, and take a row that has come back at the same version. A new turn has a new alias, which refuses them.

**Tests.** `destination.TestOnlyTheServersSilenceEndsAStreamedAnswer`, and `TestOpenSearch/piped` for the limit.
