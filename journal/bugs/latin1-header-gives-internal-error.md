# A Latin-1 header, or a bad escape, gave an internal error

**Found by** reading the code.

**How it showed.** A request with a Latin-1 `X-Forwarded-For` or `X-Forwarded-Host` got status 500. So did a query with both a bad escape and a Latin-1 byte. A parameter with a bad escape was dropped in silence, so a peek could begin at another position than it named.

**Cause.** The library passes those headers to gRPC unchecked. And the check of the query ignored the error of unescaping it.

**Fix.** Headers that gRPC cannot carry are dropped, and a bad escape is refused with status 400.

**Cost.** None.

**Test.** `server.TestBytesThatAreNoTextGiveNoInternalError`.
