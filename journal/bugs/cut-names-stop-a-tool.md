# An online schema change of a table with a name of over 59 characters stops a stream that withholds

**Open.**

**Found by** an independent model-run test of withholding.

**Cause.** The tools cut their names to 64 characters, so a shadow table's name no longer has its original's. `--add-table` answers the stop, and nothing is lost.

**Left to try.** Take the one listed table that begins so. Tables that come by `--new-tables` are in no list.

**Test.** `view.TestAToolsCutNamesPassWithNoStop`, which is expected to fail.
