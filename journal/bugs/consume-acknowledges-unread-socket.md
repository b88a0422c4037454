# `consume --ack` acknowledged rows that lay unread in a socket

**Found by** an independent model-run test of the clients.

**How it showed.** A parent that never read its child's output died, and 20 acknowledged rows were gone. With a real pipe they came again.

**Cause.** The wait for a pipe's reader went by the kind of file. Node's `spawn` and ksh give a child a pair of sockets for a pipe.

**Fix.** A socket counts as a pipe. Linux says how much of it is unread, but drops that when the reader closes, so an empty queue counts only if the socket has no error.

**Test.** `printer.TestSyncWaitsForTheReaderOfASocket`.
