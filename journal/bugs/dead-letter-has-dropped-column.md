# A dead letter had a column that was dropped

**Found by** an independent model-run test of withholding.

**How it showed.** A card's number was dropped before its table was admitted, and was in the dead letter of its row.

**Cause.** A drop rewrites no row, and a dead letter had the stored bytes.

**Fix.** It has only the columns that the stream's table has.

**Test.** `tables.TestASinkHoldsNothingThatIsWithheld/in_its_dead_letters`.
