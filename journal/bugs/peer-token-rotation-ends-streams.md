# Replacing the peer token ended plain consumers' streams for good

**Found by** an independent model-run test of the operator's tools.

**How it showed.** At the manual's third step, an HTTP consumer with a valid token got `UNAUTHENTICATED`, and every sink's part failed and began again.

**Cause.** A leg keeps the token with which it was opened, and is ended when that is revoked. The merge took this for final, and handed it to the consumer.

**Fix.** A puller's stream that is refused after its token has been replaced ends with `UNAVAILABLE`, and is opened again. No refusal of a puller's own token reaches a consumer. A sink whose process has a wrong token still fails with the reason.

**Test.** `test.TestSecuredCluster` replaces the token under a stream and a sink.
