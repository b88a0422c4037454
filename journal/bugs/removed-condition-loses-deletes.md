# After the last condition was removed, a consumer that lagged missed deletes

**Found by** an independent model-run check of clients' records. It was never released.

**How it showed.** Rows stopped matching `--where` while the consumer lagged, and the condition was then removed. Their deletes never came, if a leg was packed or the pullers had restarted. With `--changes-only` the copy kept those rows.

**Cause.** [A condition still holds for its time](../rules-apply-forwards.md), but legs sent whole previous values only if the present rules had one. Likewise, a snapshot of only keys read no values, and text was compared by the wrong collation.

**Fix.** All three ask `Subscription.TestsRows`, which also reads the list and its former ones.

**Cost.** A puller decodes the list once for each revision of a subscription that withholds and has no condition.

**Test.** `subscription.TestAConditionThatHasGoneStillTestsThePast`.
