# An index over a virtual column misled readers outside UTC

**Found by** an independent model-run test that followed public reports on like tools.

**How it showed.** With an index over `DATE(placed)` of a `TIMESTAMP`, a reader at +08:00 counted one order of two. A unique one stopped the sink at valid rows.

**Cause.** The server computes an index's entries in the writer's session, and the sink's is in UTC.

**Fix.** An index goes without any computed part that depends on the time zone, and an adopted table loses such an index. Each reader then computes the value in its own zone. Writing in the server's zone was passed over: it cannot name the hour that is repeated in autumn, and readers may have yet another zone.

**Cost.** Queries by such a column scan the table.

**Test.** `test/replicas.TestRules`, "no index holds what depends on the session".
