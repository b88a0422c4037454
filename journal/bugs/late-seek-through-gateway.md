# The manual said that a gateway makes a late seek harmless

**Found by** an independent model-run test of the clients. The sentence was never released.

**How it showed.** A seek with no `if_epoch` was delayed on its way to a gateway. Its retry succeeded, and when the first try arrived it skipped two rows.

**Cause.** A gateway names the epoch when a request reaches it, which guards only its own retries.

**Fix.** The manual tells a gateway's callers to send [`if_epoch`](late-seek-skips-changes.md) too. Nothing else can work: a request that names no state is the same bytes whether it is late or new, and refusing those would break every released program that seeks.

**Test.** `test.TestATryThatArrivesLateChangesNothing` shows that a request with an epoch is void once it is overtaken.
