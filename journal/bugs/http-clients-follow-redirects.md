# HTTP clients followed redirects, and quoted their own secrets

**Found by** an independent model-run test of withholding and access, as leads.

**How it showed.** The schema registry's client followed a 307 to another host, and OAuth's repeated its secret there. A catalog that echoed the bearer token put it in `create`'s error.

**Cause.** Only the webhook had the rules against both.

**Fix.** The clients of registries, OAuth and STS come from `destination.HTTPClient`, which follows no redirect. It, the client of catalogs and OpenSearch, and the webhook share one test for an echo.

**Test.** `kafka.TestNoHTTPClientFollowsARedirectOrQuotesItsSecret`.
