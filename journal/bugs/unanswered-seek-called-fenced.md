# The history check called an unanswered seek `fenced`

**Found by** history seed 880104, whose seeks were still waiting when the run ended. Its record was not kept, so the cause is from reading.

**Cause.** A consumer is retired when a seek is sent, and one that read on to the end counted as never cut off. Only a confirmed seek promises that.

**Fix.** If the call was never answered, and no rival had taken over, the run fails as `delivered`. It fails either way.

**Test.** Two variations in `verify_test.go`, "a consumer reads on after a seek".
