# A seek over lost history dropped a renamed table with no question

**Found by** a model's reading, and then shown by a test with whole processes.

**How it showed.** A subscription that withholds nothing lost its history, in which a table was renamed out of its rules. A seek with a snapshot passed, and the replica dropped that table under a green state.
Nothing leaked: rules that withhold already asked. A subscription that had failed passed the rename too, even with its history intact.

**Cause.** Such rules keep no list, and the seek took "cannot tell" for "nothing has happened".

**Fix.** The seek prints the tables that stay and asks, if a stream had stopped at a DDL, if a table that a rule names in full is missing, or if a sink follows a wildcard other than `*.*`.
A failed subscription takes no `change`, so it is asked in the same way about a rename that its history does show. With rules that withhold, that had been a refusal which nobody could answer.

| Rejected | Why |
|---|---|
| Ask every subscription | The last release's manual has consumers seek by themselves after `OUT_OF_RANGE`. One with a wildcard gets the list of tables in its stream, and decides for itself |
| Record the ids at each command | It misses every table that is created or truncated later, and 100,000 tables would add 400 KB to the subscription |
| Go by the definition's `update_timestamp` | Nothing published says that a rename sets it |

**Tests.** `tables.TestASeekAsksBeforeItPassesARenameInCollectedHistory` and `view.TestASeekOfAFailedSubscriptionAsksAboutARename`.
