# A Go consumer's stream began with a heartbeat

**Found by** the history check, in seed 48001 with `--extras tables,http,gateway`.

**How it showed.** A stream with `Options.Gateway` had a heartbeat before its `Opened`. No row was wrong.

**Cause.** The client says why no puller merges its stream, after two have failed. It did so even if none had sent the first event. Narrowed streams share that code.

**Fix.** The client makes that `Opened` from its plan. The puller's own follows, as after any reconnection. Holding the heartbeat back would have hidden the stall.

**Test.** `client.TestAStreamThatNoPullerMergesSaysWhy`.
