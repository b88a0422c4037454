# One puller with an old peer token stopped every sink

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A puller missed a change of the peer token. Each sink that started then failed for ever with "the token is unknown or revoked", which named no puller.

**Cause.** Each attempt asked the lowest address first, and a client takes a refused token for final.

**Fix.** On every connection that presents the peer token, a refusal of it is `UNAVAILABLE` and names the puller. Callers then try another. This replaces two narrower rules, for merged streams and for a token that had just been replaced.

**Cost.** A process whose own token is wrong reports that after 5 s, and no longer at once.

**Test.** `TestASinkProcessFindsAPullerThatServesIt` in `test`.
