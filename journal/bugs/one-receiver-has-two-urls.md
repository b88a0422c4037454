# Two webhooks own the same keys at one receiver, if its URL is written in two ways

**Found by** an independent model-run test of the real programs, which named one receiver as `localhost` and as `127.0.0.1`.

**How it shows.** The second `create` is accepted, where the same URL would be refused. If the receiver keeps one copy for both, a clear from one removes rows that the other has sent, and the slower overwrites newer values.
By the code, URLs that differ only in their formats are accepted too. Only the acceptance was seen; the wrong copy follows from it.

**Cause.** A destination's claim is filed under its identity. A topic, a table and a folder each store or report one. A receiver reports nothing, so its URL stands in, and an address proves nothing.

**Open.** Nothing was built. Two ways are left to try:

- Let a receiver name itself in its reply to the empty batch that checks it. That is right only for receivers that do.
- Refuse a second webhook on the same keys, whatever its URL, until each names its copy. That is right by default, but every fan-out to two receivers then needs a flag, and stored ones need a migration.

**Test.** `webhook.TestTwoNamesOfOneReceiverAreOneDestination` is expected to fail.
