# `ConsumerStalled` fired after five minutes, not two

**Found by** an independent model-run trial of the product.

**How it showed.** A consumer acknowledged nothing, and after 160 s the alert was only pending.

**Cause.** The rule waited three minutes more once the delay had passed two.

**Fix.** It fires once the delay passes two minutes, if that was over 30 s a minute and a half before. With no such term it would page for a consumer that has just been sent a backlog.

**Cost.** None.

**Test.** The last case of `internal/front/monitor/testdata/alerts_test.yml`.
