# Behind PgBouncer, a slow step of the PostgreSQL sink was ended and repeated for ever

**Found by** an independent model-run test of the clients and connectors. It had been a lead.

**How it showed.** A clear that took 20 s never finished. With a full pool the sink said that the server had stopped answering, and with `application_name_add_host` that it had lost the connection.

**Cause.** A writer asks about a slow statement on a second connection. It took a wait in the pooler's queue for a dead server, and looked for its session by a name that the pooler had changed. The eviction of a frozen owner goes by that name too.

**Fix.** Each session sets its name again after the login. A login that is accepted, with no answer to its first statement, is reported as a wait. The server behind it may be dead all the same, so the writer gives up after a minute, and doubles that each time.

**Test.** `test/postgres.TestAWaitBehindAPoolerIsNotTakenForADeadServer`.
