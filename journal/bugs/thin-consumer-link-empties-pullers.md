# One consumer's thin link took healthy pullers' keys

**Found by** an independent model-run test of the system at its limits.

**How it showed.** Three consumers shared a machine whose link carried half of what they needed. Healthy pullers were called slow, and two of three lost nearly all of their keys.

**Cause.** TCP shares a full link unevenly, so some pieces trailed others and said so. The puller counted pieces and not hosts, and a piece compared itself with one that was falling behind too.

**Fix.** A piece speaks against a puller only beside a leg that keeps up. The puller needs two hosts to say so, if it has several, and ignores a host for which half of the other pullers wait too.

**Cost.** A slow path between one puller and just one of several hosts moves no keys. That host's streams still go to second copies.

**Tests.** `leg.TestWhatMayBeAHostsOwnFaultMakesNoPullerSlow`.
