# The Python example acknowledges rows of tables that it never printed

**Found by** an independent model-run trial as a new user.

**How it showed.** On a subscription to a table it printed nothing, and acknowledged everything.

**Cause.** It skipped every kind of event that it did not name.

**Fix.** It names the three that may be skipped, and prints any other. It exits at one that its generated code does not know. It costs nothing.

**Test.** `TestPythonConsumerPrintsTheRowsOfTables`.
