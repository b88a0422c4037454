# A retrying sink sent a column after it was withheld

**Found by** an independent model-run test of withholding.

**How it showed.** A receiver was down while `change --columns` succeeded. It later got all 5,000 values.

**Cause.** The command waited only for the streams. The sink went on retrying what it had read.

**Fix.** A change that may narrow restarts the sink, and the command waits until no process lists a part of the former one. The rows since the last acknowledgement then come again, under the new rules.

**Test.** `tables.TestASinkHoldsNothingThatIsWithheld/in_its_retries`.
