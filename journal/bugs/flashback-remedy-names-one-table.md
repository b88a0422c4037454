# After a flashback, the remedy in `describe` was refused

**Found by** an independent model-run test of the first fixes after `5f0f7990`.

**Cause.** A stop named the first table of its DDL, and a command must answer for all.

**Fix.** It has the flags for all of that DDL's tables. A refusal may still ask about later DDLs, which the stream has not reached, or about a column.

**Wrong guess.** Giving only the first table's reason. A second test followed such a remedy, and so admitted an excluded table that the same `RENAME` had swapped in. Each other reason is now given too. Giving at most eight, and dropping the other tables, made two refusals alternate for ever. And for over 40 tables it had advised a wildcard, which is refused.

**Tests.** `view.TestTheRemedyForAFlashbackAnswersForAllOfItsTables` and `TestAStopGivesTheReasonOfEachTableThatItWouldSend`.
