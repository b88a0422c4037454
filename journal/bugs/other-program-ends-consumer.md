# Another program at a former puller's address ended a consumer

**Found by** a failure of `TestReplicaLoadsEveryRowAgainOnceItsHistoryIsGone` on a busy machine.

**How it showed.** A puller restarted on another port. The example then exited with `unknown service fairfeed.v1.Fairfeed`, at its last acknowledgement. No row was wrong.

**Cause.** The layout still had the old address, and we infer that another test's gRPC server had been given that port. A client takes `UNIMPLEMENTED` as final. It knew to pass over another cluster, but not another program.

**Fix.** Once a client or a puller knows its cluster, a server that lacks fairfeed's services counts as away. An address that was wrong from the start is still reported at once.

**Limit.** It goes by grpc-go's words, since a puller of an earlier release gives the same code for a call that it lacks, with no header. A server in another language still ends the call, with its own error.

**Cost.** None.

**Test.** `protocol.TestAnotherProgramAtAFormerPullersAddressCountsAsAway`.
