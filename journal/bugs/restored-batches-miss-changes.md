# A restored copy missed changes after a change of parts

**Found by** an independent model-run test of earlier suspects.

**How it showed.** A copy was restored from a backup that was older than `change --parts --changes-only`. It went on under fresh watermarks with 101 rows of 301.

**Cause.** A position of an earlier division was dropped in favour of the acknowledged one, however far ahead that was.

**Fix.** A change of parts records each part's last acknowledgement. A position is refused if its part has acknowledged a later one, and `Batches` checks those of the parts that have ended.
Going back to it would not do: the keys that came from other parts may be further behind still. The code is `FAILED_PRECONDITION`, because consumers answer `ABORTED` by subscribing without their position.

**What failed.** Two seeds in two hundred of the random operations had a sound position refused. In one, an import had undone its division, and the export's acknowledgement counted as later. In the other, new rules had begun the count of rows again at the same timestamp.

**Cost.** A consumer that acknowledges positions which it does not store must subscribe without its position after such a change.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL` and the tests in `catalog/former_division_test.go`.
