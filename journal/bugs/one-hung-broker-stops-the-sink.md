# One hung broker of the two in a URI kept a Kafka sink from starting

**Found by** an independent model-run test of the Kafka sink.

**How it showed** Every try ended in "no answer within 10s" though the cluster was up, and `create` was refused.

**Cause** A new client asks its seeds in turn, and waited as long for the hung one as the whole start was allowed.

**Fix** A writer asks all the URI's brokers at once, and gives its clients the first that answers. A shorter timeout for requests would have failed on slow links. Each step of the start also has its own deadline now.

**Test** `TestAHungBrokerInTheURIIsPassedOver`.
