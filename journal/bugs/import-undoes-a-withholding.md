# An import sent again what a later change had withheld

**Found by** an independent model-run test of withholding.

**How it showed.** A subscription was exported, a column was withheld, and the subscription was deleted and imported. The column was sent again with no word.

**Cause.** The ledger knew that the export was outdated, but not that the rules had narrowed.

**Fix.** A name's claim has the epoch of the last change that may withhold something: a new `!` rule, other columns or conditions, or fewer new tables. An import of an earlier export is refused, unless it has `--claim`. After a restore of etcd such a subscription was held already.

**Wrong guess.** Counting only a change that took something from a present table. A second test excluded tables and columns that were yet to come. A third showed that counting any other `--columns` refused imports after a mere widening, and that sparing every answer to a stop let its other rules go unnoted. So a rule counts if no former one implies it, but for an answer's plain names of columns, where the export's rules stop again. A create with other rules that withhold counts too.

**Not chosen.** Keeping the later rules, as is done with the URI: they come with a list of up to 768 KB, and with a position.

**Tests.** `tables.TestWhatIsWithheldStaysSo/exported` and `view.TestAChangeMayWithholdWhatIsYetToCome`.
