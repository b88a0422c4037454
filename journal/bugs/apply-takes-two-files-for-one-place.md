# `apply` accepted two subscriptions for one place in Redis

**Found by** an independent model-run test of the first fixes after `5f0f7990`. The second sink stopped.

**Cause.** A plan is compared with the others by a place that only topics, webhooks and folders have.

**Fix.** Two files with the same server and pattern, in Redis or OpenSearch, are refused. A single create there still waits for the owner's delete, which is how a successor takes over. Two names for one host are found only by the sink.

**Test.** `cli.TestApplyRefusesTwoFilesForAPlaceThatHasOneOwner`.
