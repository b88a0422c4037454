# Retries stayed on a connection to a retired receiver

**Found by** a model-run test that was drawn from other change feeds' bug reports.

**How it showed** A balancer was switched to a new receiver, and the old one answered 503 on its open connections. After 152 s no row had arrived.

**Cause** Retries came often enough to keep those connections from ever being idle for a minute.

**Fix** A webhook closes its idle connections after any failing answer, and a bucket after an outage's.

**Test** `TestARetryReachesTheReceiverThatHasTakenTheAddress`.
