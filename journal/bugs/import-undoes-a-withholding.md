# An import sent again what a later change had withheld

**Found by** an independent model-run test of withholding.

**How it showed.** A subscription was exported, a column was withheld, and the subscription was deleted and imported. The column was sent again with no word.

**Cause.** The ledger knew that the export was outdated, but not that the rules had narrowed.

**Fix.** A name's claim has the epoch of the last change that withheld something. An import of an earlier export is refused, unless it has `--claim`. After a restore of etcd such a subscription was held already.

**Not chosen.** Keeping the later rules, as is done with the URI: they come with a list of up to 768 KB, and with a position.

**Test.** `tables.TestWhatIsWithheldStaysSo/exported`.
