# A tool's second leftover, once renamed and admitted, is sent without its original's rules

**Open.**

**Found by** an independent model-run test of withholding.

**How it shows.** gh-ost runs twice on `users`, whose `ssn` is withheld, with no command between. The second leftover is renamed, the consumer passes that, and `--add-table` sends it whole.

**Cause.** No command has seen that id, and streams record nothing. So it is a waiting table like any that SQL has copied.

**Tried.** A listed id [now keeps its rules](recovered-table-loses-its-rules.md). Giving a named table the rules of any whose columns it has would be a guess.

**Left to try.** Refuse `--add-table` of such a table until the command has a rule for its columns.

**Test.** `view.TestASecondLeftoverKeepsItsRulesWhenItIsAdmitted`, which is expected to fail.
