# A sink whose folder hung went on saying `delivering`, and kept its process from exiting

**Found by** an independent model-run test of the clients and connectors. It had been a lead.

**How it showed.** A call that hangs, as on a mount whose server is gone, left the part `delivering` with no error. The subscription's reason spoke of it only after the flush interval and 30 s more. The puller was still there 75 s after SIGTERM.

**Cause.** Every other destination has a deadline or a watch on its requests. A call to a file system can have no deadline, and had no watch. The process waited for its sinks without limit.

**Fix.** A call that takes over 10 s makes the part `retrying`, and names the file. The writer still waits for it, but a process that is exiting waits only 4 s for its sinks, and a check fails at its deadline.

**Test.** `test/sinks.TestAFolderThatHangsIsReportedAndKeepsNoProcessFromExiting`, which hangs on a pipe.
