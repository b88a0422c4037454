# After a condition has moved, a seek can make a tool's leftover table wait

**Found by** the model, in 2 of 120,000 histories in which [conditions move](condition-moves-to-another-column.md): 100,155,079 and 100,158,007.

**How it shows.** One `--where` covers every table, and a wildcard sends `_cards_del`, which an online schema change has left. After a flashback and a seek, that table is no longer sent, and the replay lacks it. The status lists it as waiting, with a remedy, but not among what the replay lacks. Nothing withheld is sent.

**Cause.** A stream goes by the list as it was stored. The seek follows the DDLs again, and finds that `cards` now has the rows or the name of a table that waited. A tool's table waits with its original, for all of its time.

**Left to try.** Have `admit` treat any table that was sent and now waits as one that leaves the copy, so that the seek must answer for it.

**Test.** `view.TestASeekKeepsALeftoverTableThatWasSent` is expected to fail.
