# PostgreSQL's errors put a row's value in the log and before a monitor

**Found by** an independent model-run test of the operator's tools.

**How it showed** A generated column could not cast a card number. PostgreSQL's message quoted it, and so did the log, `describe` and `list --json`.

**Cause** The server's message was passed on as it came. The same held for errors that blame no row, such as a deferred trigger's at the commit.

**Fix** Every error of a statement with rows is reduced to its code, a meaning, and its constraint or column. A message is kept only for codes that never speak of data, and not if a function raised it. A dead letter has it whole. The other sinks were read for the same fault: a webhook's reply is discarded, and the encoders' errors are fixed texts.

**Test** `TestNoErrorQuotesAValue`.
