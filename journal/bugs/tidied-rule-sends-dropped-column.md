# Taking a dropped column out of a rule sent it

**Found by** an independent model-run test of withholding.

**How it showed.** A withheld column was dropped, and its name taken out of the rule while the consumer lagged. The consumer got its values.

**Cause.** Wider rules counted from the position.

**Fix.** [Rules apply forwards](../rules-apply-forwards.md): a widening counts from the command, even if no rule is left.

**Cost.** A subscription that loses its last rule stays on one puller until TiKV has collected that time.

**Test.** `view.TestWhatAStreamSendsOfThePast` and `tables.TestAReplaySendsWhatWasSentThenOrStillIs/unruled`.
