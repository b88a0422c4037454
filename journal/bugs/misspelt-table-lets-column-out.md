# A misspelt restriction was accepted, and restricted nothing

**Found by** an independent model-run test of tables as a stream.

**How it showed.** `--columns 'shpo.*: !ssn'` sent the column. So did `!pasword` before the table existed, and a misspelt `--remove-table` went on sending its table.

**Cause.** Only rules with two plain names were checked, and only if some table was followed.

**Fix.** Every name or pattern that does not end in `*` must match something between the position and the present, or be spelt alike in another rule. An empty database counts for an exclusion. A name whose tables are yet to come is accepted, since deployments create subscriptions before their migrations, and the stream stops at those tables' first row unless it has matched by then.

**Cost.** `create` and `change` with a new exclusion wait for TiDB's definitions to reach the present.

**Test.** `view.TestRulesThatAreWrongOrDoNotSuitAreRefused`, and `tables.TestWhatIsWithheldStaysSo` (`misspelt`, `early`).

An independent model-run test showed the price. With `!password` on an empty database, a row of a table without that column ends a consumer's stream, until some table has it. That stays, since a misspelling looks the same; `!password*` avoids it.
