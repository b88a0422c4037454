# Consumers that connected together stalled every stream of tables

**Found by** an independent model-run test of limits.

**How it showed.** In a store of 50,000 tables, the consumers of 1,000 subscriptions connected at once. Another subscription's rows took 43 to 48 s in place of 0.1, and `describe` timed out.

**Cause.** Each stream that opened matched its rules against every table, under the one mutex that guards the definitions. So did seeks, changes of rules and checks of keys.

**Fix.** The mutex now covers only taking a copy of the history, which shares its contents and never changes. Each list of rules keeps a history of its own tables, under its own lock, so a stream that opens looks at no others.
The one pass that builds it tries each pattern once on a database. Such passes take turns on half of the cores, since a thousand at once would starve the running streams just as the mutex did. The slowest row took 0.7 s.

**Cost.** A map entry for each table of each list of rules. The map of all tables is copied when old DDLs are forgotten, at most once a minute.

**Test.** `tables.TestAStreamThatLooksAtTheTablesHoldsUpNoOther`. `TestASelectionAgreesWithItsHistoryHoweverOldThatIs` checks the new histories against the whole one.
