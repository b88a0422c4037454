# By default the PostgreSQL sink sent rows to other hosts in plain text

**Found by** an independent model-run test of the sinks.

**How it showed** A relay before a server with no TLS recorded the rows and the password, and nothing warned of it.

**Cause** The default was `prefer`, as in PostgreSQL's own clients, which falls back to no TLS and verifies nobody.

**Fix** The default is `verify-full` unless the host is `localhost` or a loopback address. A failed handshake names the three remedies. Sinks that relied on the old default retry after the upgrade until their URI is updated.

**Test** `TestAServerBeyondLoopbackIsVerifiedUnlessTheURISaysOtherwise`.
