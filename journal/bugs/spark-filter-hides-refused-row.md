# A filter in Spark hides a row that the sink left out

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** `sum(total) WHERE total > 0` gave 10 where the source had 30, with no error.

**Cause.** `tables.py` made a left-out key a row of NULLs that raises an error when it is reached. Spark may apply the user's filter first, and a limit may never reach it.

**Fix.** `rows` looks for such a key itself, before it returns the DataFrame. `rows.sql` already fails while a query is planned.

**Cost.** One more pass over the keys, only for a table that has ever had a row left out.

**Test.** `TestNoFilterHidesARefusedRowFromSpark`.
