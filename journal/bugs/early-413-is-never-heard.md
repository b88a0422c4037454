# A webhook never heard a 413 that came before its body was read

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A receiver answered a bare 413 to the headers of a 5 MB row, and hung up. The sink reported a broken pipe and retried for ever, though it had a dead-letter place.

**Cause.** Go's transport holds back an answer with no body for 50 ms while the request is being written, and the write's error came first.

**Fix.** A failed write is reported 250 ms later, so an answer that has arrived wins.

**Cost.** A request whose connection breaks in mid-body fails that much later.

**Test.** `webhook.TestARefusalIsHeardThoughTheReceiverHangsUpOnTheBody`.
