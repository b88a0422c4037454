# A status that overlapped a change gave the start as the position

**Found by** an independent model-run test of the cluster.

**How it showed** 6 to 12 answers in 40 changes had `checkpoint_ts` equal to `start_ts`, and some were `PENDING`.

**Cause** A status took the subscription, asked the pullers, and then asked the cache for the positions of that state. For a state that has been replaced, the cache answers with the start. A seek or a delete did the same.

**Fix** The subscription and its positions are taken together, before the round and again after it. The earlier pair serves if the subscription was deleted meanwhile.

**Test** `TestAStatusThatOverlapsAChangeOrADeleteKeepsThePosition`.
