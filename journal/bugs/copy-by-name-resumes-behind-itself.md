# A copy that goes by names is wrong if it resumes before a rename that it has applied

**Found by** the property test of [the fix for two seeks](two-seeks-keep-dropped-rows.md), with imports on seed 3 and a change of parts on seed 1. That test now leaves these cases out, and the one below has them.

**How it shows.** Two tables swap names, and a copy applies that. It then resumes before the swap, and ends with each table's rows under the other's name. It gets there in three ways:

- It neither stored nor acknowledged the position.
- An import took the acknowledgement back, and it stores no position.
- The parts were changed while one had passed the swap and another had not, and they share the copy.

**Cause.** `Tables` has the former names, which a copy by name cannot tell from the present ones. So it applies the swap twice.

**Whom it concerns.** Only a program that departs from the manual, which says to match by id, as it did at `f4bab5e9`. Copies by id are right in all three cases.

**Test.** `tables.TestCopiesThatAreAheadOfTheirPositionAreRightAfterASwap` checks the copies by id, and is expected to fail for those by name.
