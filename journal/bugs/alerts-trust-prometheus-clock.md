# Alerts depended on Prometheus's clock

**Found by** a model that replayed other projects' bug reports.

**How it showed.** With that clock ten minutes ahead, `FairfeedWatermarkStuck` fired for a healthy sink.

**Cause.** Three rules compared another machine's timestamp with `time()`.

**Fix.** They use durations that the puller works out. A watermark that has stood still for five minutes fires too, in case the store's clock has.

**Test.** `internal/front/monitor/testdata/alerts_test.yml`.
