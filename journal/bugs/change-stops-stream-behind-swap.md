# A change of rules stopped a stream that was behind a swap

**Found by** an independent model-run check of clients' records, with no fault. It was never released.

**How it showed.** After a `change --add-table`, a consumer that was behind stopped at an earlier swap: `its column "s", which was "s" of "a"."t0", would no longer be left out`. A consumer that had kept up passed that swap.

**Cause.** A held table that is swapped in is compared with the one that it replaces. That one was taken with all the names that it had when the rules were set, even those it got after the swap. It had since been renamed to a name with `!s`.

**Fix.** The replaced table is taken with its names as of the swap.

**Test.** `view.TestALaterNameOfAReplacedTableStopsNoStreamThatIsBehind`.
