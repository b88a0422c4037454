# Ordinary DDL of a table with a tool's name stops a subscription that withholds

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** A listed `_users_new` beside `users` is truncated, or a listed `_load_new` is altered and truncated, or gh-ost's leftover is renamed to a name that the rules admit. The stream stops, and names its remedy. Nothing is lost or sent. With only `!` before a pattern, `5f0f7990` did not stop.

**Cause.** A stream judges a table by its name and definition alone. After a truncation, those do not tell the listed table from a tool's next one. And a leftover counts as not sent, although its rows were.

**Left to try.** Have `--add-table` name such tables, which ends the stops for that name. The upgrade could do so itself for those that are being sent, but the tools' next tables would then be sent too.

**Test.** `view.TestATruncationOfAListedTableWithAShadowsNameStopsNoStream` is expected to fail.
