# A sink's check had 8 s, whatever `--timeout` said

**Found by** the project's own tests, on cold servers and starved cores.

**How it showed.** A destination that needed longer could not be given to a subscription. Two suites came to create only a few sinks at once.

**Cause.** The check waits for every runner, and a fixed limit kept a frozen one from holding the command.

**Fix.** The check has all but 6 s of its caller's deadline. After 8 s, and once another has answered, a runner is waited for only while it answers a probe. The two suites create all their sinks at once again, with a `--timeout`.

**Cost.** `change --parts` has a long timeout by default, and so takes two minutes to refuse a destination that hangs.

**Test.** `sinks.TestACheckTakesAsLongAsItsCommandAllowsButWaitsForNoFrozenProcess`.
