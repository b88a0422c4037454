# A running part of a Kafka sink can hide the loss of another's records

**Found by** reading, while fixing [the same at a part's start](other-part-covers-lost-records.md). It has been shown only with two writers in a test.

**How it shows** A sink has several parts, and a partition loses its last records while they run, as by an unclean election. A part whose own records all remain writes past the former end before the part that lost any writes or looks. No part stops.

**Cause** Parts learn of each other's ends only when they start.

**What is left to try** Remember the leader's epoch with each end, and ask Kafka where that epoch ended (`OffsetForLeaderEpoch`). Later writes do not change that answer.

**Test** `TestARunningPartDoesNotHideAnothersLoss`, which is expected to fail.
