# One etcd member that was cut off from its peers stopped every consumer and sink

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** With a healthy majority, a sink wrote nothing for over a minute, consumers lost their leases, and most creates failed. Killing the same member did no harm.

**Cause.** The client sends calls to the members in turn, and drops one only if its connection fails. Every third call timed out, and a round of leases needs three in a row.

**Fix.** `base/quorum` gives each member a linearizable read once a second. One that has not answered 1.5 s after another is treated as dead: its connections are closed, and refused until it answers again.
`SetEndpoints`, which PD's own client uses, was rejected, since it drains a connection and leaves its watches waiting. `WithRequireLeader` does not cover a member whose disk hangs. It costs one read a second for each puller and member.

**Test.** `quorum.TestCallsAvoidAMemberWhileItIsCutOff`.
