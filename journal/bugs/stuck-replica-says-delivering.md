# A replica that was stuck at a DDL kept saying `delivering`

**Found by** an independent model-run trial of the product.

**How it showed.** It lacked a privilege, and said `delivering` in one look of eight. So `SinkFailing` did not fire.

**Cause.** Each attempt flushed the watermark from before the DDL again. Any watermark counted as health, and any position reset the backoff.

**Fix.** Only changes count, or a watermark with a position beyond the one that the attempt began from.

**Cost.** Such a sink now backs off, so it notices a remedy up to 12 s later.

**Test.** `TestASinkIsDeliveringOnlyOnceItHasMadeProgress` in `internal/sink`.
