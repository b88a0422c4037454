# A few slow consumers of large rows made a healthy subscription fall ever further behind

**Found by** an independent model-run test of the port's memory, with slow plain consumers.

**How it showed.** Six late consumers took 1.2 s over each row of 5 MB, at a puller of 256 MiB. A healthy consumer of other keys, with rows of 20 KB, lagged by 38 s after 50.

**Cause.** Claims waited in one line, in which each late stream had eight. The healthy leg went to its back for every block of the log. The budget for messages in transit had one line too.

**Fix.** A stream has at most one claim in line. A message of up to 512 KiB passes both lines, on an overdraft of an eighth of the budget. The same run's worst lag was 0.2 s.

Once ordinary messages have used up the overdraft they wait in line again, or they could keep large ones waiting for ever. A healthy subscription's own large rows [were dealt with later](earned-patience-starves-others.md).

**Test.** `memory.TestAnOrdinaryMessageDoesNotWaitBehindACrowdThatHasJustCome`.
