# A stream that waited for the definitions was said to have no consumer

**Found by** an independent model-run test of the core, before any release had it.

**How it showed.** A transaction stayed open in the shard of TiDB's definitions while 150 MB were written to a table. The status said 0/1 consumers and "waiting for a consumer to connect", and never named the transaction.

**Cause.** Two fixes met. A piece that is held up now gives up its leg, and the status counted only legs of rows as a connection.

**Fix.** While a part's leg of schemas waits, the status stands in for its missing legs of rows.

**Test.** `TestAStreamThatHasGivenUpItsLegsIsStillConnected`.
