# A puller that could get no id from PD followed nothing, and said nothing

**Found by** an independent model-run test of the core, by reading.

**Cause.** A feed begins once the id of the last old shard is known, which a cluster's first puller draws from PD. It tried again for ever, and dropped each error.

**Fix.** It logs the error every 10 s. A `create` draws an id too, and already failed with PD's error.

**Not covered.** No status has that error. It takes a PD that serves timestamps and refuses `AllocID`, as behind a proxy that filters calls.

**Test.** `puller.TestAPullerSaysWhyItsFeedHasNotBegun`.
