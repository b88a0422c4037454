# A plain consumer that waited for its turn was not told of a takeover

**Found by** a model's reading of the code. It was a lead.

**How it showed.** A gRPC or HTTP consumer waited for its predecessor, and a third took over. The second went on getting heartbeats, for up to a minute beside a silent puller, and got `ABORTED` only once its turn had come. It got no row.

**Cause.** The session was checked before each event, but not before the heartbeats of that wait.

**Fix.** It is checked before those too. The Go client and gateways hear of it with each renewal of their leases, as they did.

**Test.** `lease.TestAPlainConsumerThatAwaitsItsTurnIsToldOfATakeover`.
