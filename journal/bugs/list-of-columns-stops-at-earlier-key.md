# A list of columns was accepted, and then stopped a stream at an earlier primary key

**Found by** an independent model-run reading of [the new rules](../rules-apply-forwards.md).

**How it showed.** While a consumer lagged, a table was created again with another clustered key. `--columns` with the new key was accepted, and the stream stopped at the former table, whose key it could not leave out.

**Cause.** A command tried its rules only on the present tables.

**Fix.** It tries them on every version since the position, and is refused until it lists that column too.

**Test.** `view.TestAListOfColumnsMustHaveAnEarlierTablesKey`.
