# A late request could end the next Kafka transaction

**Found by** reading the producer, in an independent test of the Kafka sink on three real brokers.

**How it showed** It was not seen on a broker. The client repeats an `EndTxn` that gets no answer, and the first may still arrive.

**Cause** In the protocol that the producer speaks, all of an epoch's transactions look alike. A late commit would commit half of the next, and a late abort would drop it.

**Fix** After an unanswered `EndTxn` the producer takes a new epoch before its next transaction.

**Test** `TestAnUnansweredEndIsFencedBeforeTheNextTransaction`.
