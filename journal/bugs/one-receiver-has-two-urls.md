# Two webhooks own the same keys at one receiver, if its URL is written in two ways

**Found by** an independent model-run test of the real programs, which named one receiver as `localhost` and as `127.0.0.1`.

**How it shows.** The second `create` is accepted, where the same URL would be refused. If the receiver keeps one copy for both, a clear from one removes rows that the other has sent, and the slower overwrites newer values.
By the code, URLs that differ only in their formats are accepted too. Only the acceptance was seen; the wrong copy follows from it.

**Cause.** A destination's claim is filed under its identity. A topic, a table and a folder each store or report one. A receiver reports nothing, so its URL stands in, and an address proves nothing.

**Fix.** All webhooks now count as one place, but for those whose URIs have different `receiver` names. So the ledger's rules for a shared topic apply as they are: across clusters, at imports, and to a webhook that had the keys meanwhile.
Every fan-out of the same keys needs the parameter in each URI. Naming only the second would let a later, unnamed webhook in at the named one's own URL.
A receiver could also have named itself in its reply to the empty batch, but that is right only for receivers that do. It was not built.

Webhooks that `9638e84` stored are told apart from each other by URL until they are moved or named, since they must go on.

**Test.** `catalog.TestWebhooksShareKeysOnlyIfEachNamesAnotherReceiver`, and [the model](../ownership-model.md), in which one receiver has two URLs.
