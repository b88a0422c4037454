# A rule sent one sink's delete to another's table, and both stayed whole

**Found by** a model's reading of [the guard](cascade-passes-guard.md). It was then shown against a real server.

**How it showed.** With `ON DELETE TO orders DO INSTEAD DELETE FROM customers`, `orders` kept a deleted row and `customers` lost a live one. Both had watermarks.

**Cause.** A rule's statement runs in the sink's session at trigger depth 0, so the guard passes it, and its count stands in for the sink's own.

**Fix.** A table with a rule is refused, at the start of any transaction. Following a rule to its targets was rejected, since it may reach them through views and functions.

**Cost.** A rule that only logs deletes must become a trigger. PostgreSQL already refused the sink's upsert beside a rule that acts on inserts or updates.

**Test.** `TestARuleCannotRedirectADeleteToAnotherSinksTable`. The case of a rule that skips moved from `TestADeleteIsNeverDropped` to `TestATableWhoseRowsOthersWouldChangeIsRefused`.
