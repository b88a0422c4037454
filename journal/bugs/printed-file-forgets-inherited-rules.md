# A subscription made from `describe --yaml` sent a withheld column

**Found by** an independent model-run test of withholding.

**How it showed.** A narrowed table had been renamed and added. The file had the rule only under the former name.

**Cause.** What tables inherit was only in the stored list.

**Fix.** A status has the implied rules, and the file includes them.

**Test.** `tables.TestAReplaySendsWhatWasSentThenOrStillIs/printed`.
