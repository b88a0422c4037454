# An earlier release's narrowed consumer read on after the upgrade

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** A running `consume` with `--where` reconnected to upgraded pullers, though it would drop their new fields.

**Cause.** It reconnects through the public `Subscribe`, and protocols were compared only for plans and legs.

**Fix.** A `Subscribe` that names a protocol must name the puller's. Other programs name none.

**Test.** `protocol.TestOnlyAnEqualProtocolSubscribes`.
