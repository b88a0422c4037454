# A Go client whose consumer had paused never learned of new pullers

**Found by** an independent model-run test of the core.

**How it showed.** `consume --ack` wrote to a pipe that nobody read. A second puller joined, and the first stopped. When the pipe was read again the command waited for good, since every puller that it knew had gone.

**Cause.** News of the layout comes with the legs, and a stream that is held up reads none. Only narrowed streams asked by themselves. By reading, a spare that waited for a part had the same fault, and so had a gateway whose consumers all hung.

**Fix.** A client that has a stream asks for the pullers every 2 s, unless legs have brought it a checkpoint meanwhile. That replaces the narrowed streams' own polls. Asking always would be simpler, but would send the whole layout to each of thousands of busy clients.
A stream with `Options.Gateway` still keeps to the addresses that it was given.

**Not covered.** A process that is itself frozen while every puller is replaced. It needs a name that follows the pullers in `Config.Addrs`.

**Test.** `client.TestAPausedStreamLearnsOfAPullerThatReplacesItsOwn`. On real processes the former client stalled, and this one went on.
