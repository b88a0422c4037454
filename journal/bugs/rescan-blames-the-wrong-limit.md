# A DDL's scan was timed from the subscription's start

**Found by** an independent model-run trial of the product.

**How it showed.** `describe` blamed the consumer or the scan cap for what `--scan-rate` did, and called a scan of 4 s half an hour old, and paced.

**Cause.** The status divided the scan's rows by the subscription's age, and so found it far below its rate.

**Fix.** A part's stored position notes when it came to owe keys after owing none, and the status counts from there. A position without that field counts as before.
The scheduler still orders such a scan by its subscription's start. That only puts it ahead of newer subscriptions' snapshots.

**Cost.** A few bytes in each position. A scan that begins while another is under way is timed from that one.

**Test.** `TestAScanThatBeginsInMidStreamIsTimedFromThere` in `internal/front/admin`.
