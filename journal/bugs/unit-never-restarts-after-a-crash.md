# The systemd unit did not restart a puller that had crashed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A puller that was refused memory, or got SIGQUIT, exited with 2. So did one whose `--sink-dir` was not mounted yet. No systemd was run; the statuses were compared with the unit.

**Cause.** The unit took status 2 for a mistake in the settings, and Go's runtime uses it for every panic and fatal error.

**Fix.** The unit restarts after any failure. A mistake in the settings now repeats its error every two seconds.

**Test.** `test.TestSystemdUnitRestartsAPullerWhateverItsExitStatus`.
