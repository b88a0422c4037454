# Sinks went to processes that could not run them

**Found by** independent tests of `ef3b092d`.

**How it showed.** A new puller that lacked a secret stopped working replicas. A puller with a sixth of its CPU kept a part that lagged over a minute. The status said that a puller could be lost, though its sinks then had no room.

**Cause.** Parts were placed by who was listed, and sizing counted only live changes.

**Fix.** [Sinks follow health](../sinks-follow-health.md), and the forecast of a loss counts parts.

**Tests.** `sink.TestANewProcessTakesOnlyThePartsThatItCanRun`, `TestPartsLeaveAProcessThatCannotRunThem` and `admin.TestALossDoesNotFitIfSinksWouldHaveNoRoom`.
