# An online schema change stops a stream in a rare history

**Found by** [the allow-list's model](../allow-list.md), at history 704,991. It also fails on `7d0d454a`.

**How it shows.** At pt-online-schema-change's swap, the stream stops at `_cards_old`, saying that a column would no longer be left out. Nothing is lost or sent. Such a swap should pass with no stop.

**Cause.** It is not traced.

**Test.** `view.TestAnOnlineSchemaChangeNeverStopsAStream`, an expected failure.
