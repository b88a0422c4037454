# A narrowed stream never learned of new pullers

**Found by** an independent model-run test of upgrades and operations.

**How it showed.** Pullers were replaced one by one under a Go consumer of a subscription with `--columns`. It hung once the last of the original ones had stopped.

**Cause.** A merge hears of each new layout from its legs. A narrowed stream is merged by a puller, so its client knew only the layout of its first plan. Gateways read such streams in the same way.

**Fix.** While a client has narrowed streams, it asks for the layout every 2 s. `Options.Gateway` still keeps to `Config.Addrs`, since it is for consumers that can reach no others.

**Cost.** One small call for each such client every 2 s. A consumer whose pullers are all replaced between two calls still needs a name in `Config.Addrs` that leads to a new one.

**Test.** `client.TestANarrowedStreamLearnsOfAPullerThatReplacesItsOwn`.
