# `verify` waited for ever for a frozen runner, or behind hung comparisons

**Found by** a model-run review of the design.

**How it showed.** By reading. The command's own timeout would then blame the healthy puller that it had asked.

**Cause.** The runners were listed once, and the last had no limit on its silence. Two comparisons that hung in a file system kept their places after their callers had gone.

**Fix.** Every runner has the limit, the list is read again after each, and the error names the runner. A comparison that was given up keeps only its memory. If hung ones have all of that, the next is refused.

**Cost.** A lone runner that is silent for 10 s ends the command.

**Test.** `test/sinks.TestVerifyNamesTheOnlyRunnerWhenThatFreezes`. `sink.TestHungComparisonsHoldUpNoOther`.
