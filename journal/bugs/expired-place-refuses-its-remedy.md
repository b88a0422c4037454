# A place whose name had expired refused the remedy in its status

**Found by** a model-run test that was drawn from another change feed's bug report.

**How it showed** A bucket's rule removed `_fairfeed-place` and left the newer markers. The status advised an `update` with the same URI, which was refused: "has been delivered elsewhere since".

**Cause** A place with the subscription's markers and another name was taken for one that the sink had left.

**Fix** Markers of an epoch since the last move show that it is the present place, or a copy of it. It is filled again, which also brings back the rows that have expired.

**Test** `TestAPlaceWhoseOldFilesHaveExpiredIsFilledAgain`.
